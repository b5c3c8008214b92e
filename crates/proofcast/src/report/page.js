// The body of a match report. The page template of the lab supplies `report` and the helpers.

const formatTime = unixSeconds => new Date(unixSeconds * 1000).toISOString().slice(0, 19).replace("T", " ");
// Rounds down, so that only a match without any error shows 100%.
const formatRatio = ratio => (ratio === null ? null : `${Math.floor(ratio * 1e5) / 1e3}%`);
const formatHours = secondCount => (secondCount / 3600).toLocaleString("en", { maximumFractionDigits: 2 });
const FIGURE_HEADINGS = ["Peak audience", "Viewer-hours", "Errored seconds", "Error-free seconds", "Offload", "Peers, GB", "Cache, GB", "Splitters, GB"];
const listFigures = figures => [figures.peak_viewer_count, formatHours(figures.viewer_second_count), figures.errored_second_count,
  createElement("span", { class: (figures.error_free_second_ratio ?? 1) < 0.99 ? "partial" : "" }, formatRatio(figures.error_free_second_ratio)),
  formatRatio(figures.offload_ratio),
  ...[figures.peer_byte_count, figures.cache_byte_count, figures.sent_byte_count].map(count => (count / 1e9).toFixed(2))];
const listGroupFigures = figures => [...listFigures(figures), figures.failover_count, figures.expulsion_count];
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

// Returns the table and the chart of the renditions or of the regions, if the match had any.
function createPartSections(label, parts, timelineField) {
  const names = Object.keys(parts).sort(compareNames);
  if (names.length === 0) return {};
  const getField = name => `${timelineField} ${name}`;
  for (const entry of report.timeline) {
    for (const name of names) entry[getField(name)] = entry[timelineField][name] ?? (entry.peak_viewer_count === null ? null : 0);
  }
  return {
    table: createGrid(createTable(`By ${label.toLowerCase()}`, [label, ...FIGURE_HEADINGS], names.map(name => [name, ...listFigures(parts[name])]))),
    chart: createChart(`Audience by ${label.toLowerCase()}`, Object.fromEntries(names.map(name => [getField(name), name]))),
  };
}

// The edges' figures of the current interval are still on their way.
if (!report.has_ended && report.timeline.length > 1) report.timeline.pop();
const failovers = report.timeline.filter(entry => entry.failover_count > 0);
const [unit, unitSeconds] = report.end_unix_s - report.start_unix_s > 300 ? ["min", 60] : ["s", 1];
const axis = {
  unit,
  step: report.interval_s / unitSeconds,
  markers: failovers.map(entry => ({
    position: (entry.start_unix_s + report.interval_s / 2 - report.start_unix_s) / unitSeconds,
    description: `Failover at ${formatTime(entry.start_unix_s)}`,
  })),
};

const parts = [createPartSections("Rendition", report.renditions, "viewers_by_rendition"), createPartSections("Region", report.regions, "viewers_by_region")];
const partCharts = parts.flatMap(({ chart }) => chart ?? []);
const groups = Object.entries(report.groups).sort(
  ([leftName, left], [rightName, right]) => right.errored_second_count - left.errored_second_count || compareNames(leftName, rightName));
const groupHeadings = [...FIGURE_HEADINGS, "Failovers", "Expulsions"];
const storeOutageSeconds = report.totals.store_outage_s;

document.body.append(
  createElement("header", {},
    createElement("h1", {}, `Match ${report.match_number}`, report.stream_name ? ` of stream ${report.stream_name}` : ""),
    createElement("p", {}, `${formatTime(report.start_unix_s)} to ${formatTime(report.end_unix_s)} UTC. Dashed lines mark failovers.`),
    createElement("p", { class: "partial" }, report.has_ended ? "" : "The match has not ended. ",
      storeOutageSeconds > 0 ? `The store failed for ${storeOutageSeconds} s.` : "")),
  createGrid(createTable("Totals", groupHeadings, [listGroupFigures(report.totals)])),
  createGrid(
    createChart("Audience", { peak_viewer_count: "viewers" }),
    createChart("Error-free seconds", { error_free_second_ratio: "share, as viewers report it" }, true)),
  createGrid(
    createChart("Offload", { offload_ratio: "share of the traffic that the splitters and the cache saved" }, true),
    createChart(`Events per ${report.interval_s} s`, { expulsion_count: "expulsions", failover_count: "failovers", store_outage_s: "seconds of store outage" })),
  partCharts.length > 0 ? createGrid(...partCharts) : "",
  ...parts.flatMap(({ table }) => table ?? []),
  createGrid(
    createTable("By path", ["Path", "Viewer-hours", "Share"], Object.entries(report.totals.viewer_seconds_by_path).map(
      ([path, count]) => [path, formatHours(count), formatRatio(count / report.totals.viewer_second_count)]))),
  createGrid(
    createTable("By group, with the most errored seconds first", ["Group", ...groupHeadings], groups.map(([name, figures]) => [name, ...listGroupFigures(figures)]))));
