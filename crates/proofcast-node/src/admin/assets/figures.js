// Turns the counters of successive statuses into the figures of a recent window.

import { hasStream, listLiveGroups } from "./health.js";

// Ratios cover this window, because viewers report errored seconds in batches.
const RATIO_WINDOW_MS = 30_000;
const MAX_SAMPLE_COUNT = 300;
// The fields that a rendition, a region and a whole group have in common.
const COUNT_NAMES = [
  "viewer_second_count",
  "errored_second_count",
  "peer_byte_count",
  "cache_byte_count",
  "sent_byte_count",
  "due_byte_count",
];

export const samples = [];
// The counts and the role of each process when it last reported, and that time, by its address.
const previousReadings = new Map();

export const computeSum = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

/** Adds a sample with the figures of the whole broadcast, and returns it. */
export function recordSample(status) {
  const endMs = performance.now();
  const startMs = samples.at(-1)?.endMs ?? endMs;
  const groups = listLiveGroups(status);
  const sample = {
    startMs,
    endMs,
    increases: groups.flatMap((group) => computeIncrease(status, group, startMs, endMs)),
    viewerCount: computeSum(groups, (group) => group.viewer_count),
  };
  if (samples.push(sample) > MAX_SAMPLE_COUNT) samples.shift();
  const recentSamples = samples.filter((other) => endMs - other.endMs < RATIO_WINDOW_MS);
  const increases = recentSamples.flatMap((other) => other.increases);
  const totals = increases.map(({ total }) => total);
  Object.assign(sample, computeRatios(totals));
  if (!groups.some(hasStream)) sample.offloadRatio = NaN;
  sample.periodMs = endMs - (recentSamples.find((other) => other.increases.length > 0)?.startMs ?? endMs);
  [sample.peerKbps, sample.cacheKbps, sample.sentKbps] = ["peer_byte_count", "cache_byte_count", "sent_byte_count"].map((field) =>
    computeRateKbps(sample.increases, increases, field),
  );
  const secondCount = computeSum(totals, (total) => total.viewer_second_count);
  const viewersByPath = new Map();
  for (const { path, count } of increases.flatMap(({ pathSeconds }) => pathSeconds).filter(({ count }) => count > 0)) {
    viewersByPath.set(path, (viewersByPath.get(path) ?? 0) + (sample.viewerCount * count) / secondCount);
  }
  return {
    ...sample,
    viewersByPath,
    droppingGroupNames: new Set(increases.filter(({ droppedBytes }) => droppedBytes > 0).map(({ name }) => name)),
    groups: computeRatiosByName(increases.flatMap(listGroupCounts)),
    renditions: computePartFigures(groups, increases, "renditions"),
    regions: computePartFigures(groups, increases, "regions"),
  };
}

/**
 * Returns the counter increases of the group's active splitter since the sample at `startMs`, if it has one.
 * `durationMs` is 0 unless one process was active in both samples, because only that gives a rate.
 */
function computeIncrease(status, group, startMs, endMs) {
  const { name, counters, splitters, breakdown = {} } = group;
  const reporter =
    group === status.group ? splitters[status.splitter_index] : splitters.find(({ state }) => state?.role === "active");
  if (!reporter) return [];
  const isActive = group !== status.group || status.role === "active";
  const reading = previousReadings.get(reporter.address);
  previousReadings.set(reporter.address, { counters, breakdown, isActive, timeMs: endMs });
  if (!isActive) return [];
  const hasRestarted = Object.keys(counters).some((counter) => counters[counter] < reading?.counters[counter]);
  const previous = hasRestarted ? {} : (reading ?? { counters, breakdown });
  const subtractParts = (field) =>
    Object.entries(breakdown[field] ?? {}).map(([name, counts]) => ({ name, ...subtractCounts(counts, previous.breakdown?.[field]?.[name]) }));
  return {
    name,
    durationMs: reading?.isActive && reading.timeMs === startMs && !hasRestarted ? endMs - startMs : 0,
    total: subtractCounts(convertCounters(counters), previous.counters && convertCounters(previous.counters)),
    droppedBytes: counters.dropped_feed_byte_count - (previous.counters?.dropped_feed_byte_count ?? 0),
    pathSeconds: Object.entries(counters.viewer_seconds_by_path).map(([path, count]) => ({
      path,
      count: count - (previous.counters?.viewer_seconds_by_path[path] ?? 0),
    })),
    renditions: subtractParts("renditions"),
    regions: subtractParts("regions"),
    formerGroups: subtractParts("former_groups"),
  };
}

function convertCounters(counters) {
  return {
    ...counters,
    viewer_second_count: counters.viewer_millisecond_count / 1000,
    errored_second_count: counters.errored_viewer_second_count,
    sent_byte_count: counters.sent_datagram_byte_count + counters.sent_control_byte_count,
    due_byte_count: counters.due_media_byte_count,
  };
}

function subtractCounts(counts, other) {
  return Object.fromEntries(COUNT_NAMES.map((name) => [name, counts[name] - (other?.[name] ?? 0)]));
}

/** Moves the seconds that viewers reported after they had left a group to that group. */
function listGroupCounts({ name, total, formerGroups }) {
  return [{ name, ...formerGroups.reduce(subtractCounts, total) }, ...formerGroups];
}

function computeRatios(counts) {
  const getTotal = (field) => computeSum(counts, (entry) => entry[field]);
  const computeComplement = (part, whole) => (whole > 0 ? Math.max(0, 1 - part / whole) : NaN);
  return {
    errorFreeRatio: computeComplement(getTotal("errored_second_count"), getTotal("viewer_second_count")),
    offloadRatio: computeComplement(getTotal("sent_byte_count") + getTotal("cache_byte_count"), getTotal("due_byte_count")),
  };
}

function computeRatiosByName(counts) {
  const entriesByName = new Map();
  for (const entry of counts) entriesByName.get(entry.name)?.push(entry) ?? entriesByName.set(entry.name, [entry]);
  return new Map(Array.from(entriesByName, ([name, entries]) => [name, computeRatios(entries)]));
}

/** `field` is "renditions" or "regions". */
function computePartFigures(groups, increases, field) {
  const figures = computeRatiosByName(increases.flatMap((increase) => increase[field]));
  for (const [name, { viewer_count }] of groups.flatMap(({ breakdown }) => Object.entries(breakdown?.[field] ?? {}))) {
    figures.set(name, { ...figures.get(name), viewerCount: (figures.get(name)?.viewerCount ?? 0) + viewer_count });
  }
  return figures;
}

/** Sums each group's rate of `field` over the time in which that group was measured. */
function computeRateKbps(groups, increases, field) {
  const rates = groups.map((group) => {
    const measured = increases.filter(({ name, durationMs }) => name === group.name && durationMs > 0);
    return (8 * computeSum(measured, ({ total }) => total[field])) / computeSum(measured, ({ durationMs }) => durationMs);
  });
  return rates.some(Number.isFinite) ? computeSum(rates.filter(Number.isFinite), (rate) => rate) : NaN;
}
