// Server data enters the page only as text nodes and element properties, never as markup.

import {
  countReadyStandbys,
  formatRate,
  getFeedState,
  getGroupState,
  getReadinessState,
  getRenditionState,
  getStaleGroupState,
  hasStream,
  isCoreGroup,
  listAlerts,
  listLiveGroups,
} from "./health.js";

const POLL_INTERVAL_MS = 1000;
// Each request for the report reads all records of the match from the store.
const REPORT_POLL_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 8000;
// A status that takes longer is overdue: a standby may have taken over by then.
const STALE_TIMEOUT_MS = 1500;
// Ratios cover this window, because viewers report errored seconds in batches.
const RATIO_WINDOW_MS = 30_000;
const MAX_SAMPLE_COUNT = 300;
const BAN_PAGE_SIZE = 8;

const samples = [];
// The counters and the role of each process when it last reported, and that time, by its address.
const previousReadings = new Map();
// The `before` parameter of each page that the operator has opened beyond the newest.
const banCursors = [];
// The last rendered data of each list. An unchanged list keeps its focus and text selection.
const renderedData = new Map();
let nextBanCursor = null;
// `undefined` until the store has answered, and `null` while the match has no figures.
let latestReport;
let latestStatus = null;

const getElement = (id) => document.getElementById(id);
const computeSum = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const formatCount = (count) => count.toLocaleString("en-US");
const formatPercent = (ratio, digitCount) =>
  Number.isFinite(ratio) ? `${(100 * ratio).toFixed(digitCount)}%` : "–";

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createBadge([severity, text]) {
  return createElement("span", { className: `badge ${severity}` }, text);
}

function createRow(cells) {
  const formatCell = (cell) => (typeof cell === "number" ? formatCount(cell) : cell);
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, formatCell(cell))));
}

function renderList(id, items, createItem) {
  const data = JSON.stringify(items);
  if (renderedData.get(id) === data) return;
  renderedData.set(id, data);
  getElement(id).replaceChildren(...items.map(createItem));
}

async function fetchJson(path, method = "GET") {
  // fetch() refuses a URL that inherits `user:password@` from the page's address.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { httpStatus: response.status });
  return response.json();
}

/**
 * Returns the counter increases of each group's active splitter since the sample at `startMs`.
 * `durationMs` is 0 unless one process was active in both samples, because only that gives a rate.
 */
function computeIncreases(status, startMs, endMs) {
  return listLiveGroups(status).flatMap((group) => {
    const { name, counters, splitters } = group;
    const reporter =
      group === status.group ? splitters[status.splitter_index] : splitters.find(({ state }) => state?.role === "active");
    if (!reporter) return [];
    const isActive = group !== status.group || status.role === "active";
    const reading = previousReadings.get(reporter.address);
    previousReadings.set(reporter.address, { counters, isActive, timeMs: endMs });
    if (!isActive) return [];
    const previous = reading?.counters ?? counters;
    const hasRestarted = Object.keys(counters).some((counter) => counters[counter] < previous[counter]);
    const getIncrease = (counter) => counters[counter] - (hasRestarted ? 0 : previous[counter]);
    return {
      name,
      durationMs: reading?.isActive && reading.timeMs === startMs && !hasRestarted ? endMs - startMs : 0,
      viewerSeconds: getIncrease("viewer_millisecond_count") / 1000,
      erroredSeconds: getIncrease("errored_viewer_second_count"),
      droppedBytes: getIncrease("dropped_feed_byte_count"),
      peerBytes: getIncrease("peer_byte_count"),
      cacheBytes: getIncrease("cache_byte_count"),
      pathSeconds: Object.entries(counters.viewer_seconds_by_path).map(([path, count]) => ({
        path,
        count: count - (hasRestarted ? 0 : previous.viewer_seconds_by_path[path]),
      })),
      dueBytes: getIncrease("due_media_byte_count"),
      sentBytes: getIncrease("sent_datagram_byte_count") + getIncrease("sent_control_byte_count"),
    };
  });
}

/** Sums each group's rate of `field` over the time in which that group was measured. */
function computeRateKbps(groups, increases, field) {
  const rates = groups.map((group) => {
    const measured = increases.filter(({ name, durationMs }) => name === group.name && durationMs > 0);
    return (8 * computeSum(measured, (increase) => increase[field])) / computeSum(measured, ({ durationMs }) => durationMs);
  });
  return rates.some(Number.isFinite) ? computeSum(rates.filter(Number.isFinite), (rate) => rate) : NaN;
}

function recordSample(status) {
  const endMs = performance.now();
  const startMs = samples.at(-1)?.endMs ?? endMs;
  const sample = {
    startMs,
    endMs,
    increases: computeIncreases(status, startMs, endMs),
    viewerCount: computeSum(listLiveGroups(status), (group) => group.viewer_count),
  };
  if (samples.push(sample) > MAX_SAMPLE_COUNT) samples.shift();
  const recentSamples = samples.filter((other) => endMs - other.endMs < RATIO_WINDOW_MS);
  const increases = recentSamples.flatMap((other) => other.increases);
  const getTotal = (field) => computeSum(increases, (increase) => increase[field]);
  const computeComplement = (part, whole) =>
    getTotal(whole) > 0 ? Math.max(0, 1 - part / getTotal(whole)) : NaN;
  sample.errorFreeRatio = computeComplement(getTotal("erroredSeconds"), "viewerSeconds");
  const paidBytes = getTotal("sentBytes") + getTotal("cacheBytes");
  sample.offloadRatio = listLiveGroups(status).some(hasStream) ? computeComplement(paidBytes, "dueBytes") : NaN;
  const getRateKbps = (field) => computeRateKbps(sample.increases, increases, field);
  sample.periodMs = endMs - (recentSamples.find((other) => other.increases.length > 0)?.startMs ?? endMs);
  [sample.peerKbps, sample.cacheKbps, sample.sentKbps] = ["peerBytes", "cacheBytes", "sentBytes"].map(getRateKbps);
  sample.viewersByPath = new Map();
  for (const { path, count } of increases.flatMap(({ pathSeconds }) => pathSeconds).filter(({ count }) => count > 0)) {
    const viewerCount = (sample.viewerCount * count) / getTotal("viewerSeconds");
    sample.viewersByPath.set(path, (sample.viewersByPath.get(path) ?? 0) + viewerCount);
  }
  sample.droppingGroupNames = new Set(increases.filter(({ droppedBytes }) => droppedBytes > 0).map(({ name }) => name));
  latestStatus = status;
  return sample;
}

function formatMatchCount(count = 0) {
  return latestReport === undefined ? "–" : formatCount(count);
}

function renderCard(id, value, detail) {
  getElement(id).querySelector("strong").textContent = value;
  getElement(id).querySelector("p").textContent = detail;
}

/** Plots `field` of all samples on an axis that covers at least `minimumRange`. */
function renderPlot(id, field, minimumRange) {
  const values = samples.map((sample) => sample[field]).filter(Number.isFinite);
  if (values.length < 2) return;
  const low = Math.min(...minimumRange, ...values);
  const high = Math.max(...minimumRange, ...values);
  const points = values
    .map((value, index) => `${(100 * index) / (values.length - 1)},${(40 * (high - value)) / (high - low)}`)
    .join(" ");
  getElement(id).querySelector("polyline").setAttribute("points", points);
  getElement(id).querySelector("polygon").setAttribute("points", `0,40 ${points} 100,40`);
}

function renderCards(status, sample) {
  const formatTotal = (field) =>
    formatCount(computeSum(listLiveGroups(status), (group) => group[field] ?? group.counters[field]));
  const period = sample.periodMs > 0 ? `last ${Math.max(1, Math.floor(sample.periodMs / 1000))} s` : "no figures yet";
  const paths = [...sample.viewersByPath].sort().map(([path, count]) => `${path} ${formatCount(Math.round(count))}`);
  const sources = `peers ${formatRate(sample.peerKbps)}, cache ${formatRate(sample.cacheKbps)}`;
  renderCard("viewers", formatCount(sample.viewerCount), [`capacity ${formatTotal("viewer_capacity")}`, ...paths].join(" · "));
  renderCard("error-free", formatPercent(sample.errorFreeRatio, 3), `${period}, as viewers report them`);
  renderCard("offload", formatPercent(sample.offloadRatio, 2), `${period}, splitters send ${formatRate(sample.sentKbps)}, ${sources}`);
  renderCard("team-count", formatTotal("team_count"), `${formatTotal("short_team_count")} with a capacity shortfall`);
  renderCard("ban-count", formatCount(status.group.ban_count), `false accusations ignored: ${formatTotal("rejected_report_count")}`);
  renderCard("demotions", formatTotal("demotion_count"), "slow or silent relays");
  renderCard("failovers", formatMatchCount(latestReport?.totals.failover_count), `standbys ready: ${computeSum(listLiveGroups(status), countReadyStandbys)}`);
  renderPlot("viewers", "viewerCount", [0, 1]);
  renderPlot("error-free", "errorFreeRatio", [0.99, 1]);
  renderPlot("offload", "offloadRatio", [0.9, 1]);
}

function renderRole(severity, text) {
  Object.assign(getElement("role"), { className: `badge ${severity}`, textContent: text });
}

function renderHeader({ role, readiness, epoch, group, splitter_index, stream_name }) {
  const title = stream_name ? `Proofcast: ${stream_name}` : "Proofcast";
  document.title = `${title} dashboard`;
  document.querySelector("h1").textContent = title;
  const isActive = role === "active";
  const [severity, readinessLabel] = getReadinessState({ readiness });
  if (readiness === "ready") renderRole(isActive ? "ok" : "info", role);
  else renderRole(severity, `${role}, ${readinessLabel}`);
  getElement("process").textContent = `${group.splitters[splitter_index].address} · group ${group.name} · epoch ${epoch}`;
  getElement("drain").textContent = group.is_draining ? "Stop draining" : "Drain group";
  getElement("drain").disabled = !isActive;
}

function renderAlerts(alerts) {
  renderList("alerts", alerts, ([className, text]) => createElement("li", { className }, text));
}

function renderGroups(status) {
  const groups = [
    ...listLiveGroups(status).map((group) => ({ ...group, state: getGroupState(group) })),
    ...status.stale_groups.map((stale) => ({ ...stale.last_status, state: getStaleGroupState(status, stale), isStale: true })),
  ].sort((left, right) => left.name.localeCompare(right.name));
  const getKind = (name, index) => {
    if (!isCoreGroup(status, { name })) return "edge";
    const { sealer } = status.subscription;
    return sealer?.group_name === name && sealer.server_index === index ? "core, sealer" : "core";
  };
  const splitters = groups.flatMap(({ name, splitters, isStale, state: groupState }) =>
    splitters.map(({ address, state }, index) => ({
      address,
      groupName: name,
      kind: getKind(name, index),
      readiness: isStale ? groupState : getReadinessState(state),
      ...(state && !isStale && { role: state.role, feed: isCoreGroup(status, { name }) ? getFeedState(state) : undefined, key: state.key, version: state.version }),
    })),
  );
  renderList("groups", groups, createGroupRow);
  renderList("splitters", splitters, createSplitterRow);
}

function createSplitterRow({ address, groupName, kind, role = "–", feed: [className, feedText] = ["", "–"], readiness, key, version = "–" }) {
  return createRow([
    createElement("code", {}, address),
    groupName,
    kind,
    role,
    createElement("span", { className }, feedText),
    createBadge(readiness),
    key ? createElement("code", { title: key }, key.slice(0, 16)) : "–",
    version,
  ]);
}

function createGroupRow(group) {
  const figures = [
    createElement("meter", { value: group.viewer_count / Math.max(1, group.viewer_capacity), high: 0.9 }),
    group.viewer_count,
    group.team_count,
    group.short_team_count,
    countReadyStandbys(group),
    formatRate(group.stream_kbps),
    formatMatchCount(latestReport?.groups[group.name]?.expulsion_count),
    formatMatchCount(latestReport?.groups[group.name]?.failover_count),
  ];
  return createRow([group.name, createBadge(group.state), ...(group.isStale ? figures.fill("–") : figures)]);
}

function createTeamRow(team, index) {
  const className = team.shortfall_ratio > 0 ? "warning" : "";
  return createRow([
    index,
    team.viewer_count,
    team.relay_count,
    team.demoted_count,
    team.direct_count,
    team.monitor_count,
    formatPercent(team.parity_ratio, 0),
    createElement("span", { className }, formatPercent(team.shortfall_ratio, 0)),
  ]);
}

function createRenditionRow(rendition) {
  const { fault, viewer_second_count, errored_viewer_second_count, peer_byte_count, due_media_byte_count } = rendition;
  return createRow([
    rendition.name,
    createBadge(getRenditionState(fault)),
    formatRate(rendition.bitrate_kbps || NaN),
    rendition.viewer_count,
    rendition.team_count,
    formatPercent(1 - errored_viewer_second_count / viewer_second_count, 2),
    // Viewers count headers and parity too.
    formatPercent(Math.min(peer_byte_count / due_media_byte_count, 1), 0),
  ]);
}

function createBanRow(ban) {
  const createId = (id) => (id ? createElement("code", { title: id }, `${id.slice(0, 12)}…`) : "–");
  return createRow([
    new Date(ban.banned_at_unix_ms).toLocaleString(),
    createId(ban.peer_id),
    createId(ban.account),
    ban.is_pardon ? "Account pardoned" : createElement("a", { href: `api/bans/${ban.peer_id}/proof` }, "Download"),
  ]);
}

function renderStale(role, cause) {
  renderRole("critical", role);
  renderAlerts([["critical", `These figures are stale. ${cause}`]]);
  getElement("drain").disabled = true;
  document.body.classList.add("stale");
}

async function refreshStatus() {
  // A request also waits while the browser asks for the token, so this does not blame the splitter.
  const renderOverdue = () => renderStale("unknown", "The splitter’s status is overdue.");
  const timer = setTimeout(renderOverdue, STALE_TIMEOUT_MS);
  let status;
  try {
    status = await fetchJson("api/status");
    renderHeader(status);
    const sample = recordSample(status);
    renderAlerts(listAlerts(status, sample.droppingGroupNames));
    renderCards(status, sample);
    renderGroups(status);
    getElement("ladder").hidden = status.renditions.length < 2;
    renderList("renditions", status.renditions, createRenditionRow);
    renderList("teams", status.teams, createTeamRow);
    document.body.classList.remove("stale");
  } catch (error) {
    if (status || error instanceof SyntaxError) renderStale("unknown", `This page cannot show the status; reload it: ${error.message}`);
    else if (error.httpStatus === 401) renderStale("unauthorized", "The admin token is missing or wrong; reload this page to enter it.");
    else if (error.httpStatus) renderStale("unknown", `The request has failed with HTTP status ${error.httpStatus}: ${error.message}`);
    else if (error.name === "TimeoutError") renderOverdue();
    else renderStale("unreachable", `The splitter does not answer: ${error.message}`);
  } finally {
    clearTimeout(timer);
  }
}

async function refreshBans() {
  const before = banCursors.at(-1);
  try {
    const page = await fetchJson(`api/bans?limit=${BAN_PAGE_SIZE}${before ? `&before=${before}` : ""}`);
    if (before !== banCursors.at(-1)) return;
    nextBanCursor = page.next_before;
    renderList("bans", page.bans, createBanRow);
    const lastRow = page.total_count - (page.next_before ?? 0);
    const range = `${formatCount(lastRow - page.bans.length + 1)}–${formatCount(lastRow)}`;
    getElement("ban-range").textContent =
      page.total_count > 0 ? `${range} of ${formatCount(page.total_count)}` : "No peer has been expelled.";
    getElement("newer").disabled = banCursors.length === 0;
    getElement("older").disabled = nextBanCursor === null;
  } catch (error) {
    getElement("ban-range").textContent = error.message;
  }
}

/** Keeps the previous report while the store is down. */
async function refreshReport() {
  latestReport = await fetchJson("api/report").catch(() => latestReport);
}

async function toggleDraining() {
  const { name, is_draining } = latestStatus.group;
  if (!is_draining && !confirm(`Move all viewers of group ${name} to the other groups?`)) return;
  await fetchJson(is_draining ? "api/undrain" : "api/drain", "POST").catch((error) => alert(error.message));
}

async function startPolling(refresh, intervalMs = POLL_INTERVAL_MS) {
  await refresh();
  setTimeout(startPolling, intervalMs, refresh, intervalMs);
}

getElement("drain").addEventListener("click", toggleDraining);
getElement("newer").addEventListener("click", () => {
  banCursors.pop();
  refreshBans();
});
getElement("older").addEventListener("click", (event) => {
  event.target.disabled = true;
  banCursors.push(nextBanCursor);
  refreshBans();
});
startPolling(refreshStatus);
startPolling(refreshBans);
startPolling(refreshReport, REPORT_POLL_INTERVAL_MS);
