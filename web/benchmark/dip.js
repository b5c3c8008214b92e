// A downlink that falls from 50 to 2.5 Mb/s for 25 s, for `proofcast watch` and for hls.js with its own rate control.
// Usage, as root: scripts/isolate.sh node web/benchmark/dip.js steps|sudden [START_DELAY_MS]
// The servers run in a network namespace of their own, and each client has its own shaped link to it.

import { execFileSync } from "node:child_process";
import { createServer } from "node:http";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast, PROGRAM, waitUntil } from "../test/broadcast.js";
import { startBrowserPlayer } from "../test/hls-clients.js";
import { launchBrowser } from "../test/tab.js";

const BITRATES_KBPS = [600, 1500, 3000, 6000];
const [FULL_KBPS, LOW_KBPS] = [50_000, 2500];
const STEPS_KBPS = { steps: [25_000, 12_500, 6250, 3125], sudden: [] }[process.argv[2]];
const [STEP_MS, DIP_MS, RECOVERY_MS, SAMPLE_MS] = [4000, 25_000, 30_000, 250];
const LINK_INDICES = [0, 1];
const VIEWER_URL = "http://127.0.0.1:8470";
const getPackagerUrl = (index) => `http://10.0.1.1:${8480 + index}`;

const broadcast = new Broadcast();
const server = broadcast.spawnProgram("unshare", ["--net", "sleep", "infinity"], "ignore");
const enterServer = (command) => ["-t", String(server.pid), "-n", ...command.split(" ")];
const runOnServer = (command) => execFileSync("nsenter", enterServer(command));
const startOnServer = (command) => broadcast.spawnProgram("nsenter", enterServer(command), "ignore");
const fetchStatus = (url) => fetch(`${url}/api/status`).then((response) => response.json(), () => ({}));

function setRate(rateKbps) {
  for (const index of LINK_INDICES) runOnServer(`tc qdisc replace dev far${index} root tbf rate ${rateKbps}kbit burst 16k latency 200ms`);
}

function createLinks() {
  runOnServer("ip link set lo up");
  for (const index of LINK_INDICES) {
    const commands = `ip link add near${index} type veth peer name far${index} netns ${server.pid} && ip address add 10.0.${index}.2/24 dev near${index}`;
    execFileSync("sh", ["-c", `${commands} && ip link set near${index} up`]);
    runOnServer(`ip address add 10.0.${index}.1/24 dev far${index}`);
    runOnServer(`ip link set far${index} up`);
  }
  setRate(FULL_KBPS);
}

/** Noise keeps each encoder at its bitrate. The height tells the renditions apart. */
function startLadder() {
  const labels = BITRATES_KBPS.map((_, index) => `[v${index}]`);
  const scales = labels.map((label, index) => `${label}scale=320:${120 + 20 * index},setsar=1[s${index}]`);
  const filter = `testsrc2=size=320x180:rate=25,noise=alls=60:allf=t,split=${labels.length}${labels.join("")};${scales.join(";")}`;
  const tracks = BITRATES_KBPS.map((kbps, index) => `-map [s${index}] -b:v:${index} ${kbps * 0.93}k -maxrate:v:${index} ${kbps * 0.93}k -bufsize:v:${index} ${kbps / 2}k`);
  const path = join(broadcast.directory, "ladder.ts");
  const codec = "-t 130 -c:v libx264 -preset ultrafast -g 50 -sc_threshold 0";
  execFileSync("ffmpeg", [...`-v error -filter_complex ${filter} ${tracks.join(" ")} ${codec}`.split(" "), path]);
  const outputs = BITRATES_KBPS.map((_, index) => `-map 0:v:${index} -c copy -f mpegts udp://127.0.0.1:${5000 + index}?pkt_size=1316`);
  startOnServer(`ffmpeg -nostdin -re -i ${path} ${outputs.join(" ")}`);
}

/** One viewer for each rendition packages it as low-latency HLS. Returns the URL of a playlist of all. */
function startPackagers() {
  const lines = BITRATES_KBPS.map((kbps, index) => {
    startOnServer(`${PROGRAM} watch stream.link --identity p${index}.key --max-rendition r${index} --http 10.0.1.1:${8480 + index}`);
    return `#EXT-X-STREAM-INF:BANDWIDTH=${kbps * 1000}\n${getPackagerUrl(index)}/hls/0/media.m3u8`;
  });
  const playlist = `#EXTM3U\n${lines.join("\n")}\n`;
  createServer((_, response) => response.setHeader("access-control-allow-origin", "*").end(playlist)).listen(8490, "127.0.0.1").unref();
  return "http://127.0.0.1:8490/all.m3u8";
}

/** Samples `page` until `state.isDone`, and returns its stalls and its renditions. */
async function recordPlayer(page, state) {
  const result = { stalledMs: 0, skippedMs: 0, delaysMs: [], renditions: [] };
  const readVideo = () => {
    const { currentTime, videoHeight } = document.querySelector("video");
    return { nowMs: performance.now(), timeMs: currentTime * 1000, index: (videoHeight - 120) / 20, delayMs: window.player.latency * 1000 };
  };
  for (let previous = await page.evaluate(readVideo); !state.isDone; ) {
    await sleep(SAMPLE_MS);
    const sample = await page.evaluate(readVideo);
    const excessMs = sample.timeMs - previous.timeMs - (sample.nowMs - previous.nowMs);
    if (Math.abs(excessMs) > SAMPLE_MS / 4) result[excessMs < 0 ? "stalledMs" : "skippedMs"] += Math.round(Math.abs(excessMs));
    if (sample.index !== result.renditions.at(-1)?.[1]) result.renditions.push([Math.round(performance.now() - state.endMs) / 1000, sample.index]);
    result.delaysMs = [result.delaysMs[0] ?? Math.round(sample.delayMs), Math.round(sample.delayMs)];
    previous = sample;
  }
  return result;
}

let browser;
try {
  await sleep(SAMPLE_MS);
  createLinks();
  broadcast.runCommand("init", ".", "--splitter", "10.0.0.1:7000");
  const renditions = BITRATES_KBPS.map((_, index) => `--rendition r${index}=udp://127.0.0.1:${5000 + index}`);
  startOnServer(`${PROGRAM} splitter --config splitter.toml --listen 10.0.0.1:7000 ${renditions.join(" ")}`);
  const playlistUrl = startPackagers();
  await waitUntil("the packagers have joined", async () => (await fetchStatus(getPackagerUrl(3))).peer_id);
  startLadder();
  await Promise.all(BITRATES_KBPS.map((_, index) => fetch(`${getPackagerUrl(index)}/live.m3u8`)));
  await sleep(5000);
  broadcast.spawnCommand("viewer", "watch", "stream.link", "--identity", "viewer.key", "--http", "127.0.0.1:8470");
  await waitUntil("the viewer has risen to the top", async () => (await fetchStatus(VIEWER_URL)).rendition === "r3");
  browser = await launchBrowser();
  const players = await Promise.all([`${VIEWER_URL}/live.m3u8`, playlistUrl].map((url) => startBrowserPlayer("hls.js", browser, url)));
  await sleep(12_000 + Number(process.argv[3] ?? 0));

  const before = await fetchStatus(VIEWER_URL);
  const state = { isDone: false, endMs: performance.now() + STEPS_KBPS.length * STEP_MS + DIP_MS };
  const recordings = players.map(({ page }) => recordPlayer(page, state));
  for (const [rateKbps, durationMs] of [...STEPS_KBPS.map((kbps) => [kbps, STEP_MS]), [LOW_KBPS, DIP_MS], [FULL_KBPS, RECOVERY_MS]]) {
    setRate(rateKbps);
    await sleep(durationMs);
  }
  state.isDone = true;
  const [proofcast, hls] = await Promise.all(recordings);
  proofcast.erroredSecondCount = (await fetchStatus(VIEWER_URL)).errored_second_count - before.errored_second_count;
  console.log("Each rendition has the seconds since the end of the dip.");
  console.log(`watch with hls.js on its output: ${JSON.stringify(proofcast)}\nhls.js alone: ${JSON.stringify(hls)}`);
} finally {
  await browser?.close();
  await broadcast.stop();
}
