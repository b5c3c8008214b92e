// The body of a lab report. page.html supplies `report` and the helpers.

const { diagnostics } = report;
const axis = {
  unit: "s",
  step: 1,
  markers: diagnostics.events.filter(event => event.is_fault).map(event => ({ position: event.at_s, description: event.description })),
};

function createCriterionRow(criterion) {
  const [style, label] = {
    met: ["pass", "ok"],
    violated: criterion.required ? ["fail", "FAIL"] : ["partial", "missed"],
  }[criterion.outcome] ?? ["partial", criterion.outcome.replace("_", " ")];
  const bounds = [["≥", criterion.min], ["≤", criterion.max]].filter(([, bound]) => bound !== undefined);
  const scope = ["promise", "viewers", "exclude_classes", "is_unaffected", "group_by", "start_s", "end_s"]
    .filter(key => key in criterion && criterion[key] !== "all")
    .map(key => `${key} ${criterion[key]}`)
    .concat(criterion.required ? [] : "advisory");
  return [createElement("b", { class: style }, label), criterion.metric, criterion.value, bounds.flat().map(formatValue).join("\u00a0"), scope.join(", ")];
}

document.body.append(
  createElement("header", {},
    createElement("h1", {}, createElement("span", { class: report.verdict }, report.verdict.toUpperCase()), " ", report.scenario),
    createElement("p", {}, `Proofcast lab, mode ${report.mode}, seed ${report.seed}. Dashed lines mark faults.`),
    ...report.partial_reasons.map(reason => createElement("p", { class: "partial" }, reason))),
  createGrid(
    createChart("Delivery", { on_time_ratio: "chunks on time", error_free_ratio: "error-free viewers" }, true),
    createChart("Delivery latency, ms (∞ at the top edge)", { latency_p50_ms: "p50", latency_p99_ms: "p99" }),
    createChart("Peers", { honest_count: "honest", attacker_count: "attackers not banned" }),
    createChart("Sanctions per second", { expulsion_count: "expulsions", demotion_count: "demotions" }),
    createChart("Traffic, kb/s", { stream_kbps: "stream", splitter_kbps: "splitter upload" }),
    createChart("Viewer upload / stream", { upload_ratio: "mean" })),
  createGrid(
    createTable("Criteria", ["Result", "Metric", "Value", "Bound", "Scope"], report.criteria.map(createCriterionRow)),
    createTable("Metrics", ["Metric", "Value"], Object.entries(report.metrics))),
  createGrid(
    createTable("Viewer groups", ["Group", "Viewers", "On time", "Error-free", "p50 ms", "p99 ms", "Upload / stream", "Download / stream"],
      diagnostics.groups.map(group => [group.name, group.viewer_count, group.on_time_ratio, group.error_free_second_ratio,
        group.latency_p50_ms, group.latency_p99_ms, group.upload_ratio?.toFixed(2), group.download_ratio?.toFixed(2)]))),
  createGrid(
    createTable("Events", ["Time, s", "Event"], diagnostics.events.map(event => [event.at_s.toFixed(3), event.description])),
    createTable("Viewers with errors", ["Peer", "Link class", "On time", "Errored seconds", "First at, s"],
      diagnostics.worst_viewers.map(viewer => [viewer.peer_index, viewer.link_class, viewer.on_time_ratio,
        viewer.errored_second_count, viewer.first_errored_seconds.join(", ")]))));
