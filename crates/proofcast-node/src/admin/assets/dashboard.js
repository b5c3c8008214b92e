// Server data enters the page only as text nodes and element properties, never as markup.

import { computeSum, recordSample, samples } from "./figures.js";
import {
  MIN_ERROR_FREE_RATIO,
  compareNames,
  compareStates,
  countReadyStandbys,
  formatRate,
  getFeedState,
  getGroupState,
  getReadinessState,
  getRenditionState,
  getStaleGroupState,
  hasStoreOutage,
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
const BAN_PAGE_SIZE = 8;

// The `before` parameter of each page that the operator has opened beyond the newest.
const banCursors = [];
// The last rendered data of each list. An unchanged list keeps its focus and text selection.
const renderedData = new Map();
let nextBanCursor = null;
// `undefined` until the store has answered, and `null` while the match has no figures.
let latestReport;
let latestStatus = null;

const getElement = (id) => document.getElementById(id);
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

/** Lists the groups and the splitters with the most severe states first. */
function renderGroups(status, sample) {
  const groups = [
    ...listLiveGroups(status).map((group) => ({ ...group, state: getGroupState(group, sample.groups.get(group.name)?.errorFreeRatio) })),
    ...status.stale_groups.map((stale) => ({ ...stale.last_status, state: getStaleGroupState(status, stale), isStale: true })),
  ].map((group) => ({
    ...group,
    region: status.group_regions[group.name],
    recent: sample.groups.get(group.name),
    matchRatio: findMatchRatio(status, "groups", group.name),
    matchFigures: latestReport?.groups[group.name],
  }));
  groups.sort((left, right) => compareStates(left.state, right.state) || compareNames(left.name, right.name));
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
  splitters.sort((left, right) => compareStates(left.readiness, right.readiness));
  renderList("groups", groups, createGroupRow);
  renderList("splitters", splitters, createSplitterRow);
  renderStateCounts("group-states", groups.map(({ state }) => state));
  renderStateCounts("splitter-states", splitters.map(({ readiness }) => readiness));
}

function renderStateCounts(id, states) {
  const labels = states.map(([, label]) => label);
  const badges = states.flatMap(([severity, label], index) =>
    labels.indexOf(label) === index ? [[severity, `${labels.filter((other) => other === label).length} ${label}`]] : [],
  );
  renderList(id, badges, createBadge);
}

function renderParts(status, sample) {
  const describePart = (field, name) => ({
    name,
    viewerCount: sample[field].get(name)?.viewerCount ?? 0,
    share: (sample[field].get(name)?.viewerCount ?? 0) / sample.viewerCount,
    recent: sample[field].get(name),
    matchRatio: findMatchRatio(status, field, name),
  });
  const renditions = status.renditions.map((rendition) => ({ ...rendition, ...describePart("renditions", rendition.name) }));
  const regionNames = [...new Set([...sample.regions.keys(), ...Object.keys(latestReport?.regions ?? {})])].sort(compareNames);
  getElement("ladder").hidden = renditions.length < 2;
  getElement("region-panel").hidden = regionNames.length === 0;
  renderList("renditions", renditions.reverse(), (rendition) =>
    createPartRow(rendition, createBadge(getRenditionState(rendition.fault)), formatRate(rendition.bitrate_kbps || NaN)),
  );
  renderList("regions", regionNames.map((name) => describePart("regions", name)), (region) => createPartRow(region));
}

/** The report stands still in an outage of the store, and would hide the errors since. */
function findMatchRatio(status, field, name) {
  return hasStoreOutage(status) ? null : latestReport?.[field][name]?.error_free_second_ratio;
}

function createPartRow(part, ...cells) {
  const meter = createElement("meter", { value: part.share || 0, title: `${formatPercent(part.share, 0)} of the audience` });
  return createRow([part.name, ...cells, meter, part.viewerCount, ...createRatioCells(part)]);
}

/** `recent` has the ratios of the window, and `matchRatio` is the error-free ratio in the match's report. */
function createRatioCells({ recent, matchRatio }) {
  const createErrorFreeCell = (ratio) =>
    createElement("span", { className: (ratio ?? 1) < MIN_ERROR_FREE_RATIO ? "warning" : "" }, formatPercent(Math.floor((ratio ?? NaN) * 1e4) / 1e4, 2));
  return [createErrorFreeCell(recent?.errorFreeRatio), createErrorFreeCell(matchRatio), formatPercent(recent?.offloadRatio, 1)];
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
  ];
  return createRow([
    group.name,
    group.region ?? "–",
    createBadge(group.state),
    ...(group.isStale ? figures.fill("–") : figures),
    ...createRatioCells(group),
    formatMatchCount(group.matchFigures?.expulsion_count),
    formatMatchCount(group.matchFigures?.failover_count),
  ]);
}

function createTeamRow(team, index) {
  const className = team.shortfall_ratio > 0 ? "warning" : "";
  return createRow([
    index,
    team.renditionName ?? "–",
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
    latestStatus = status;
    renderAlerts(listAlerts(status, sample.droppingGroupNames));
    renderCards(status, sample);
    renderGroups(status, sample);
    renderParts(status, sample);
    const teams = status.teams.map((team) => ({ ...team, renditionName: status.renditions[team.rendition_index]?.name }));
    renderList("teams", teams, createTeamRow);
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
    getElement("ban-range").textContent = error.name === "TimeoutError" ? "The store does not answer." : error.message;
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
