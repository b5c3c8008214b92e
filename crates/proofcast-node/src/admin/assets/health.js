// Derives states and alerts from /api/status. Each is a pair of a severity and a text.

// Viewers have nothing left to play after their 2 s deadline.
const STALL_THRESHOLD_MS = 2000;
// A core node reads the store four times a second, and passes over an unresponsive member in 2 s.
const STORE_OUTAGE_THRESHOLD_MS = 3000;
// The threshold of the alert rule ProofcastPlaybackErrors.
export const MIN_ERROR_FREE_RATIO = 0.99;
const SECONDS_PER_DAY = 86400;
const CERTIFICATE_WARNING_DAYS = 30;
const CERTIFICATE_CRITICAL_DAYS = 7;
const SEVERITY_ORDER = ["critical", "warning", "info", "ok"];
// An alert that several groups have in common names this many of them.
const MAX_LISTED_GROUP_COUNT = 6;
const READINESS_LABELS = {
  ready: "ready",
  loading_bans: "loading bans",
  starting: "starting",
  catching_up: "catching up",
  no_epoch: "no epoch",
  no_members: "no members",
  no_feed: "no feed",
  aligning_feed: "aligning its feed",
  shutting_down: "shutting down",
  certificate_expired: "certificate expired",
};

export const formatRate = (kbps) => (Number.isFinite(kbps) ? `${(kbps / 1000).toFixed(1)} Mb/s` : "–");
export const listLiveGroups = (status) => [status.group, ...status.other_groups];
export const isCoreGroup = (status, { name }) => status.subscription.core_group_names.includes(name);
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
export const hasStoreOutage = (status) => status.store_error !== null || status.store_idle_ms > STORE_OUTAGE_THRESHOLD_MS;
export const compareStates = ([left], [right]) => SEVERITY_ORDER.indexOf(left) - SEVERITY_ORDER.indexOf(right);
export const hasStream = (group) => isFlowing(group.stream_idle_ms);

const isFlowing = (idleMs) => idleMs !== null && idleMs <= STALL_THRESHOLD_MS;
const formatSeconds = (durationMs) => `${Math.round(durationMs / 1000)} s`;
const isExpectedToRun = ({ record_age_ms, is_configured }) => record_age_ms !== null || is_configured;
const hasActiveSplitter = (group) => group.splitters.some(({ state }) => state?.role === "active");
const isCatchingUp = (group) => group.splitters.some(({ state }) => state?.role === "active" && state.readiness === "catching_up");

/** Unlike `standby_count`, it includes the process that reports. */
export const countReadyStandbys = (group) =>
  group.splitters.filter(({ state }) => state?.role === "standby" && state.readiness === "ready").length;

export function getGroupState(group, errorFreeRatio) {
  if (!hasActiveSplitter(group)) return ["critical", "no active splitter"];
  if (isCatchingUp(group)) return ["critical", "catching up"];
  if (group.match.has_ended) return ["info", "match ended"];
  if (!hasStream(group)) return ["critical", "no stream"];
  if (group.is_draining) return ["info", "draining"];
  if (group.viewer_count >= group.viewer_capacity) return ["critical", "full"];
  if (errorFreeRatio < MIN_ERROR_FREE_RATIO) return ["warning", "playback errors"];
  if (group.short_team_count > 0) return ["warning", "shortfall"];
  return ["ok", "serving"];
}

export function getStaleGroupState(status, staleGroup) {
  if (!status.is_directory_current) return ["warning", "unknown"];
  return isExpectedToRun(staleGroup) ? ["critical", "down"] : ["info", "not running"];
}

export function getReadinessState(state) {
  if (!state) return ["critical", "unreachable"];
  return [state.readiness === "ready" ? "ok" : "warning", READINESS_LABELS[state.readiness] ?? state.readiness];
}

export function getRenditionState(fault) {
  if (!fault) return ["ok", "running"];
  return [fault === "feed_stopped" ? "critical" : "warning", fault.replace("_", " ")];
}

export function getFeedState({ feed_idle_ms, feed_kbps, is_feed_above_limit }) {
  if (feed_idle_ms === null) return ["warning", "no media yet"];
  if (!isFlowing(feed_idle_ms)) return ["critical", `silent for ${formatSeconds(feed_idle_ms)}`];
  return [is_feed_above_limit ? "warning" : "ok", formatRate(feed_kbps)];
}

/** `droppingGroupNames` is the set of groups that have lately dropped feed bytes. */
export function listAlerts(status, droppingGroupNames) {
  const alerts = [];
  const groupAlerts = new Map();
  // The groups' idle times differ by the age of their records.
  const addGroupAlert = (name, [severity, text]) => {
    const key = text.replace(/for \d+ s$/, "");
    groupAlerts.set(key, { severity, text, names: [], ...groupAlerts.get(key) }).get(key).names.push(name);
  };
  for (const group of listLiveGroups(status)) {
    for (const alert of generateGroupAlerts(group, isCoreGroup(status, group))) addGroupAlert(group.name, alert);
  }
  for (const name of droppingGroupNames) addGroupAlert(name, ["critical", "part of the feed was dropped"]);
  for (const { record_age_ms, last_status } of status.stale_groups.filter(isExpectedToRun)) {
    const period = record_age_ms === null ? "since this one started" : `for ${formatSeconds(record_age_ms)}`;
    const alert = status.is_directory_current
      ? ["critical", `no splitter has reported ${period}`]
      : ["warning", "its state is unknown, because this edge reaches no core node"];
    addGroupAlert(last_status.name, alert);
  }
  for (const { fault, problem } of status.renditions.filter(({ fault }) => fault)) {
    alerts.push([getRenditionState(fault)[0], `${problem[0].toUpperCase()}${problem.slice(1)}.`]);
  }
  alerts.push(...generateStoreAlerts(status));
  if (status.is_unreachable) addGroupAlert(status.group.name, ["critical", "viewers cannot reach the active splitter"]);
  if (status.role === "standby") {
    alerts.push(["info", "This is a standby. The active splitter has this group’s delivery figures."]);
  }
  for (const { severity, text, names } of groupAlerts.values()) alerts.push([severity, `${formatGroupNames(names)}: ${text}.`]);
  return alerts.sort(compareStates);
}

function formatGroupNames(names) {
  const omittedCount = names.length - MAX_LISTED_GROUP_COUNT;
  const list = names.sort(compareNames).slice(0, MAX_LISTED_GROUP_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
  return `${names.length > 1 ? "Groups" : "Group"} ${list}`;
}

function* generateStoreAlerts({ store_idle_ms, store_error, is_core, is_directory_current }) {
  const reader = is_core ? "This core node has not read" : "No core node has read";
  const consequence = "Video, expulsions and failovers continue, but commands wait, and a core node that restarts admits nobody.";
  if (!is_directory_current) {
    yield ["critical", "This edge reaches no core node."];
  } else if (store_idle_ms === null) {
    yield ["critical", `${reader} the store yet.`];
  } else if (store_idle_ms > STORE_OUTAGE_THRESHOLD_MS) {
    yield ["warning", `${reader} the store for ${formatSeconds(store_idle_ms)}. ${consequence}`];
  } else if (store_error) {
    yield ["warning", `A request to the store fails: ${store_error}`];
  }
}

function* generateGroupAlerts(group, isCore) {
  const { stream_idle_ms, short_team_count, pending_ban_count } = group;
  if (!hasActiveSplitter(group)) {
    yield ["critical", "no active splitter is reachable"];
  } else if (group.match.has_ended) {
    const text = `match ${group.match.number} has ended, and no viewer is admitted until “proofcast match start”`;
    yield [hasStream(group) ? "warning" : "info", text];
  } else if (stream_idle_ms === null) {
    yield [group.viewer_count > 0 ? "critical" : "warning", "the active splitter has had no media yet"];
  } else if (!hasStream(group)) {
    yield ["critical", `the stream has had no media for ${formatSeconds(stream_idle_ms)}`];
  }
  if (isCatchingUp(group)) yield ["critical", "no viewer is admitted until the core nodes that may hold bans have answered"];
  if (countReadyStandbys(group) === 0) yield ["warning", "no standby is ready to take over"];
  for (const { address, state } of group.splitters) {
    const dayCount = (state?.certificate_remaining_s ?? Infinity) / SECONDS_PER_DAY;
    if (dayCount < CERTIFICATE_WARNING_DAYS) {
      const text = dayCount < 0 ? "has expired" : `expires in ${dayCount.toFixed(1)} days`;
      yield [dayCount < CERTIFICATE_CRITICAL_DAYS ? "critical" : "warning", `the certificate of ${address} ${text}`];
    }
    if (!state) {
      yield ["warning", `splitter ${address} is unreachable`];
    } else if (state.is_feed_above_limit) {
      yield ["warning", `the feed of ${address} exceeds the 20 Mb/s limit`];
    } else if (isCore && hasStream(group) && !isFlowing(state.feed_idle_ms)) {
      yield ["warning", `the feed of ${address} delivers no media`];
    }
  }
  if (short_team_count > 0) yield ["warning", `uplinks cannot carry the stream in ${short_team_count} of its teams`];
  if (pending_ban_count > 0) yield ["warning", `the ${isCore ? "store" : "core"} has not confirmed ${pending_ban_count} of its bans`];
}
