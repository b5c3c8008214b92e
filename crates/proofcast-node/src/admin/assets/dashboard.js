// Server data enters the page only as text nodes and element properties, never as markup.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
// Ratios cover this window, because viewers report errored seconds in batches.
const RATIO_WINDOW_MS = 30_000;
const MAX_SAMPLE_COUNT = 300;
// Viewers have nothing left to play after their 2 s deadline.
const FEED_STALL_MS = 2000;
const BAN_PAGE_SIZE = 8;

const samples = [];
// The `before` parameter of each page that the operator has opened beyond the newest.
const banCursors = [];
// The last rendered data of each list. An unchanged list keeps its focus and text selection.
const renderedData = new Map();
let nextBanCursor = null;
let latestStatus = null;

const getElement = (id) => document.getElementById(id);
const listGroups = (status) => [status.group, ...status.other_groups];
const computeSum = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const formatCount = (count) => count.toLocaleString("en-US");
const formatRate = (kbps) => (Number.isFinite(kbps) ? `${(kbps / 1000).toFixed(1)} Mb/s` : "–");
const formatPercent = (ratio, digitCount) =>
  Number.isFinite(ratio) ? `${(100 * ratio).toFixed(digitCount)}%` : "–";

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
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
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** Returns each group's counter increases, except across a restart or a takeover. */
function computeIncreases(previousStatus, status) {
  const previousGroups = previousStatus ? listGroups(previousStatus) : [];
  return listGroups(status).flatMap(({ name, counters, stream_kbps }) => {
    const previous = previousGroups.find((group) => group.name === name)?.counters;
    if (previous?.takeover_count !== counters.takeover_count) return [];
    const getIncrease = (counter) => counters[counter] - previous[counter];
    const viewerSeconds = getIncrease("viewer_millisecond_count") / 1000;
    const increase = {
      viewerSeconds,
      erroredSeconds: getIncrease("errored_viewer_second_count"),
      playedKilobits: viewerSeconds * stream_kbps,
      sentKilobits:
        ((getIncrease("sent_datagram_byte_count") + getIncrease("sent_control_byte_count")) * 8) / 1000,
    };
    return Object.values(increase).every((value) => value >= 0) ? [increase] : [];
  });
}

function recordSample(status) {
  const endMs = performance.now();
  const sample = {
    startMs: samples.at(-1)?.endMs ?? endMs,
    endMs,
    increases: computeIncreases(latestStatus, status),
    viewerCount: computeSum(listGroups(status), (group) => group.viewer_count),
  };
  if (samples.push(sample) > MAX_SAMPLE_COUNT) samples.shift();
  const recentSamples = samples.filter((other) => endMs - other.endMs < RATIO_WINDOW_MS);
  const increases = recentSamples.flatMap((other) => other.increases);
  const getTotal = (field) => computeSum(increases, (increase) => increase[field]);
  const computeComplement = (part, whole) =>
    getTotal(whole) > 0 ? Math.max(0, 1 - getTotal(part) / getTotal(whole)) : NaN;
  sample.errorFreeRatio = computeComplement("erroredSeconds", "viewerSeconds");
  sample.offloadRatio = computeComplement("sentKilobits", "playedKilobits");
  sample.sentKbps = (1000 * getTotal("sentKilobits")) / (endMs - recentSamples[0].startMs);
  latestStatus = status;
  return sample;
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
    formatCount(computeSum(listGroups(status), (group) => group[field] ?? group.counters[field]));
  const period = `last ${RATIO_WINDOW_MS / 1000} s`;
  renderCard("viewers", formatCount(sample.viewerCount), `capacity ${formatTotal("viewer_capacity")}`);
  renderCard("error-free", formatPercent(sample.errorFreeRatio, 3), `${period}, as viewers report them`);
  renderCard("offload", formatPercent(sample.offloadRatio, 2), `${period}, splitters send ${formatRate(sample.sentKbps)}`);
  renderCard("team-count", formatTotal("team_count"), `${formatTotal("short_team_count")} with a capacity shortfall`);
  renderCard("ban-count", formatCount(status.group.ban_count), `false accusations ignored: ${formatTotal("rejected_report_count")}`);
  renderCard("demotions", formatTotal("demotion_count"), "slow or silent relays");
  renderCard("failovers", formatTotal("takeover_count"), `standbys ready: ${formatTotal("standby_count")}`);
  renderPlot("viewers", "viewerCount", [0, 1]);
  renderPlot("error-free", "errorFreeRatio", [0.99, 1]);
  renderPlot("offload", "offloadRatio", [0.9, 1]);
}

function renderRole(severity, text) {
  Object.assign(getElement("role"), { className: `badge ${severity}`, textContent: text });
}

function renderHeader({ role, is_ready, epoch, group }) {
  const isActive = role === "active";
  renderRole(isActive ? "ok" : "info", is_ready ? role : "starting");
  getElement("process").textContent = `group ${group.name} · epoch ${epoch}`;
  getElement("drain").textContent = group.is_draining ? "Stop draining" : "Drain group";
  getElement("drain").disabled = !isActive;
}

function listAlerts(status) {
  const alerts = [];
  if (!status.is_ready) {
    alerts.push(["warning", "This splitter is loading bans or waiting for its role."]);
  } else if (status.role === "standby") {
    alerts.push(["info", "This is a standby. The active splitter has this group's delivery figures."]);
  }
  if (status.feed_idle_ms === null) {
    alerts.push(["warning", "No media has arrived from the input yet."]);
  } else if (status.feed_idle_ms > FEED_STALL_MS) {
    alerts.push(["critical", `No media has arrived for ${Math.round(status.feed_idle_ms / 1000)} s.`]);
  }
  for (const { name, short_team_count, pending_ban_count } of listGroups(status)) {
    if (short_team_count > 0) {
      alerts.push(["warning", `Group ${name}: uplinks cannot carry the stream in ${short_team_count} of its teams.`]);
    }
    if (pending_ban_count > 0) {
      alerts.push(["warning", `Group ${name}: the store has not confirmed ${pending_ban_count} of its bans.`]);
    }
  }
  return alerts;
}

function renderAlerts(alerts) {
  renderList("alerts", alerts, ([className, text]) => createElement("li", { className }, text));
}

function getGroupState(group) {
  if (group.is_draining) return ["info", "draining"];
  if (group.viewer_count >= group.viewer_capacity) return ["critical", "full"];
  if (group.short_team_count > 0) return ["warning", "shortfall"];
  return ["ok", "serving"];
}

function createGroupRow(group) {
  const [severity, state] = getGroupState(group);
  return createRow([
    group.name,
    createElement("span", { className: `badge ${severity}` }, state),
    createElement("meter", { value: group.viewer_count / Math.max(1, group.viewer_capacity), high: 0.9 }),
    group.viewer_count,
    group.team_count,
    group.short_team_count,
    group.standby_count,
    formatRate(group.stream_kbps),
    group.counters.expulsion_count,
    group.counters.takeover_count,
  ]);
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

function createBanRow(ban) {
  const createId = (id) => (id ? createElement("code", { title: id }, `${id.slice(0, 12)}…`) : "–");
  return createRow([
    new Date(ban.banned_at_unix_ms).toLocaleString(),
    createId(ban.peer_id),
    createId(ban.account),
    createElement("a", { href: `api/bans/${ban.peer_id}/proof` }, "Download"),
  ]);
}

async function refreshStatus() {
  try {
    const status = await fetchJson("api/status");
    renderHeader(status);
    renderAlerts(listAlerts(status));
    renderCards(status, recordSample(status));
    renderList("groups", listGroups(status), createGroupRow);
    renderList("teams", status.teams, createTeamRow);
    document.body.classList.remove("stale");
  } catch (error) {
    renderRole("critical", "unreachable");
    renderAlerts([["critical", `The splitter does not answer, so these figures are stale: ${error.message}`]]);
    document.body.classList.add("stale");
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

async function toggleDraining() {
  const { name, is_draining } = latestStatus.group;
  if (!is_draining && !confirm(`Move all viewers of group ${name} to the other groups?`)) return;
  await fetchJson(is_draining ? "api/undrain" : "api/drain", "POST").catch((error) => alert(error.message));
}

async function startPolling(refresh) {
  await refresh();
  setTimeout(startPolling, POLL_INTERVAL_MS, refresh);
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
