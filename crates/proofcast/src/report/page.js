// The body of a match report. The page template of the lab supplies `report` and the helpers.

const formatTime = unixSeconds => new Date(unixSeconds * 1000).toISOString().slice(0, 19).replace("T", " ");
// Rounds down, so that only a match without any error shows 100%.
const formatRatio = ratio => (ratio === null ? null : `${Math.floor(ratio * 1e5) / 1e3}%`);
const createFigureRow = (name, figures) => [name, figures.peak_viewer_count, (figures.viewer_second_count / 3600).toLocaleString("en", { maximumFractionDigits: 2 }),
  formatRatio(figures.error_free_second_ratio), formatRatio(figures.offload_ratio),
  ...[figures.peer_byte_count, figures.cache_byte_count, figures.sent_byte_count].map(count => (count / 1e9).toFixed(2)),
  figures.failover_count, figures.expulsion_count];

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

document.body.append(
  createElement("header", {},
    createElement("h1", {}, `Match ${report.match_number}`, report.stream_name ? ` of stream ${report.stream_name}` : ""),
    createElement("p", {}, `${formatTime(report.start_unix_s)} to ${formatTime(report.end_unix_s)} UTC. Dashed lines mark failovers.`),
    createElement("p", { class: "partial" }, report.has_ended ? "" : "The match has not ended.")),
  createGrid(
    createTable("Totals", ["Group", "Peak audience", "Viewer-hours", "Error-free seconds", "Offload", "Peers, GB", "Cache, GB", "Splitters, GB", "Failovers", "Expulsions"],
      [createFigureRow(createElement("b", {}, "All groups"), report.totals), ...Object.entries(report.groups).map(entry => createFigureRow(...entry))])),
  createGrid(
    createTable("Viewers by path", ["Path", "Viewer-hours", "Share"], Object.entries(report.totals.viewer_seconds_by_path).map(
      ([path, count]) => [path, (count / 3600).toFixed(2), formatRatio(count / report.totals.viewer_second_count)]))),
  createGrid(
    createChart("Audience", { peak_viewer_count: "viewers" }),
    createChart("Error-free seconds", { error_free_second_ratio: "share, as viewers report it" }, true)),
  createGrid(
    createChart("Offload", { offload_ratio: "share of the traffic that the splitters and the cache saved" }, true),
    createChart(`Events per ${report.interval_s} s`, { expulsion_count: "expulsions", failover_count: "failovers" })));
