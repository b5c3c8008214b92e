// Shows the figures of /api/status. Each element's id is the name of its field.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
// A viewer uploads in bursts, so rates are averaged over several samples.
const RATE_SAMPLE_COUNT = 6;
const COUNT_FIELDS = [
  "verified_chunk_count",
  "repaired_chunk_count",
  "skipped_chunk_count",
  "forged_chunk_count",
  "expelled_peer_count",
  "team_size",
];
const PATH_LABELS = {
  mesh: "Peer mesh",
  subscription: "Selected peers",
  direct: "Splitter (UDP)",
  tls: "Splitter (TLS)",
};

let samples = [];

function setText(id, text) {
  const element = document.getElementById(id);
  // Replacing unchanged text would clear the user's selection and repeat it to screen readers.
  if (element.textContent !== text) element.textContent = text;
  return element;
}

function formatRate(kbps) {
  return `${(kbps / 1000).toFixed(1)} Mb/s`;
}

function formatSize(byteCount) {
  return byteCount < 1e9 ? `${(byteCount / 1e6).toFixed(0)} MB` : `${(byteCount / 1e9).toFixed(2)} GB`;
}

function showState(state) {
  setText("state", state).classList.toggle("watching", state === "watching");
}

function showStatus(status) {
  showState(status.state);
  setText("peer_id", status.peer_id);
  setText("epoch", String(status.epoch ?? "–"));
  setText("path", PATH_LABELS[status.path] ?? status.path);
  setText("uplink_kbps", status.uplink_kbps === null ? "Not measured" : formatRate(status.uplink_kbps));
  for (const field of COUNT_FIELDS) {
    setText(field, status[field].toLocaleString("en")).classList.toggle("nonzero", status[field] > 0);
  }

  const timeMs = performance.now();
  samples = [...samples, { timeMs, status }].slice(-RATE_SAMPLE_COUNT);
  const [oldest] = samples;
  for (const field of ["downloaded_byte_count", "uploaded_byte_count"]) {
    const bitCount = 8 * Math.max(0, status[field] - oldest.status[field]);
    const kbps = bitCount / Math.max(1, timeMs - oldest.timeMs);
    setText(field, `${formatRate(kbps)} · ${formatSize(status[field])}`);
  }
}

async function pollStatus() {
  try {
    const response = await fetch("api/status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    showStatus(await response.json());
  } catch {
    showState("offline");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
