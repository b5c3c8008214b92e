// Shows a viewer's status. Each element's id is the name of its field.

import { setText } from "./dom.js";

// A viewer uploads in bursts, so rates are averaged over several samples.
const RATE_SAMPLE_COUNT = 6;
const COUNT_FIELDS = [
  "verified_chunk_count",
  "repaired_chunk_count",
  "skipped_chunk_count",
  "errored_second_count",
  "forged_chunk_count",
  "expelled_peer_count",
  "team_size",
];
const TRAFFIC_FIELDS = [
  "downloaded_byte_count",
  "peer_byte_count",
  "splitter_byte_count",
  "cache_byte_count",
  "uploaded_byte_count",
];
// These describe the present, so they have no value while the viewer is offline.
const NETWORK_FIELDS = ["path", "team_size", "uplink_kbps", ...TRAFFIC_FIELDS];
const PATH_LABELS = {
  mesh: "Peer mesh",
  neighbors: "Neighbors",
  cache: "HTTP cache",
  direct: "Splitter (UDP)",
  tls: "Splitter (TLS)",
};

export class StatusPanel {
  #samples = [];
  #viewerState = "connecting";
  #hasPlayback = false;
  #pathLabels;

  /** `pathLabels` replaces the labels of some paths. */
  constructor(pathLabels = {}) {
    this.#pathLabels = { ...PATH_LABELS, ...pathLabels };
  }

  showStatus(viewerStatus) {
    // The viewer counts only datagrams as downloaded.
    const downloaded_byte_count = viewerStatus.downloaded_byte_count + viewerStatus.cache_byte_count;
    const status = { ...viewerStatus, downloaded_byte_count };
    this.#viewerState = status.state;
    this.#showState();
    setText("peer_id", status.peer_id);
    setText("epoch", String(status.epoch ?? "–"));
    setText("path", status.state === "watching" ? (this.#pathLabels[status.path] ?? status.path) : "–");
    setText("uplink_kbps", status.uplink_kbps === null ? "Not measured" : formatRate(status.uplink_kbps));
    for (const field of COUNT_FIELDS) {
      setText(field, status[field].toLocaleString("en")).classList.toggle("nonzero", status[field] > 0);
    }

    const timeMs = performance.now();
    // The counters of a new viewer start at 0.
    const samples = this.#samples.filter((sample) => sample.status.peer_id === status.peer_id);
    this.#samples = [...samples, { timeMs, status }].slice(-RATE_SAMPLE_COUNT);
    const [oldest] = this.#samples;
    for (const field of TRAFFIC_FIELDS) {
      const bitCount = 8 * Math.max(0, status[field] - oldest.status[field]);
      const kbps = bitCount / Math.max(1, timeMs - oldest.timeMs);
      setText(field, `${formatRate(kbps)} · ${formatSize(status[field])}`);
    }
  }

  showOffline() {
    this.#viewerState = "offline";
    this.#showState();
    this.#samples = [];
    for (const field of NETWORK_FIELDS) setText(field, "–");
  }

  showPlayback({ condition }) {
    this.#hasPlayback = condition === "playing" || condition === "paused";
    this.#showState();
  }

  #showState() {
    // A viewer also counts as watching while it receives only padding, or a codec that the page lacks.
    const state = this.#viewerState === "watching" && !this.#hasPlayback ? "not playing" : this.#viewerState;
    setText("state", state).classList.toggle("watching", state === "watching");
  }
}

function formatRate(kbps) {
  return `${(kbps / 1000).toFixed(1)} Mb/s`;
}

function formatSize(byteCount) {
  return byteCount < 1e9 ? `${(byteCount / 1e6).toFixed(0)} MB` : `${(byteCount / 1e9).toFixed(2)} GB`;
}
