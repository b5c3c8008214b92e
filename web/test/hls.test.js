// Stock players on the HLS of `proofcast watch`, through the same faults. The suites run concurrently.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast, waitUntil } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip, waitForFrames } from "./frames.js";
import { PlaylistChecker, startBrowserPlayer, startFfmpeg, startMpv } from "./hls-clients.js";
import { launchBrowser } from "./tab.js";

const VIDEO_PID = 0x100;
const PACKET_SIZE = 188;
const CHUNK_PACKET_COUNT = 7;
const MAX_DELAY_MS = 2000;
/** The shortest playlist has 12 s. */
const MAX_STALLED_DELAY_MS = 10_000;
const START_COUNT = 5;

const readPid = (packet) => packet.readUInt16BE(1) & 0x1fff;

/** Returns the path of an indexed clip with English and German audio. */
function createClip(outputDirectory, { gopSeconds, isHevc }) {
  const [inputPath, clipPath] = [createIndexedClip(outputDirectory, { durationSeconds: 240, gopSeconds }), join(outputDirectory, "languages.ts")];
  const video = isHevc ? `libx265 -preset ultrafast -x265-params keyint=${gopSeconds * FRAME_RATE}:scenecut=0:bitrate=400:log-level=none:pools=2` : "copy";
  const options = `-map 0:v -map 0:a -map 0:a -c:a copy -c:v ${video} -metadata:s:a:0 language=eng -metadata:s:a:1 language=ger`;
  execFileSync("ffmpeg", ["-v", "error", "-i", inputPath, ...options.split(" "), clipPath]);
  return clipPath;
}

function defineTests({ gopSeconds, isHevc = false }) {
  const [broadcast, checker, clients] = [new Broadcast(), new PlaylistChecker(), []];
  // It blocks the event loop, so it must precede the feeds of all suites.
  const clipPath = createClip(broadcast.directory, { gopSeconds, isHevc });
  let browser, url;
  let hasFailed = false;
  let keepsPacket = () => true;
  /** The count of video frames that the encoder has begun to write. */
  let encodedFrameCount = 0;
  const findPage = (name) => clients.find((client) => client.name === name).page;

  /** Waits until every client has shown a second of intact frames that are still to be encoded. */
  async function waitForNewFrames() {
    const firstIndex = encodedFrameCount;
    for (const { name, listFrames, listErrors } of clients) {
      await waitUntil(`${name} shows frame ${firstIndex} and later ones`, async () => {
        assert.deepEqual(await listErrors(), [], name);
        return (await listFrames()).filter((index) => index > firstIndex).length >= FRAME_RATE;
      });
    }
    assert.deepEqual([...checker.errors], []);
  }

  /** Each step needs the clients of the earlier ones, so none runs after a failure. */
  function defineStep(name, runStep) {
    test(name, async (context) => {
      if (hasFailed) return context.skip("an earlier test has failed");
      hasFailed = true;
      await runStep(context);
      hasFailed = false;
    });
  }

  before(async () => {
    let [packets, partialPacket] = [[], Buffer.alloc(0)];
    broadcast.on("packets", (bytes) => {
      const input = Buffer.concat([partialPacket, bytes]);
      packets = Array.from({ length: Math.floor(input.length / PACKET_SIZE) }, (_, index) => input.subarray(index * PACKET_SIZE, (index + 1) * PACKET_SIZE));
      partialPacket = input.subarray(packets.length * PACKET_SIZE);
      encodedFrameCount += packets.filter((packet) => readPid(packet) === VIDEO_PID && packet[1] & 0x40).length;
    });
    await broadcast.start(clipPath, { isNative: true });
    const sendPackets = broadcast.listeners("packets").at(-1);
    broadcast.off("packets", sendPackets).on("packets", () => sendPackets(Buffer.concat(packets.filter(keepsPacket))));
    await broadcast.startViewer();
    url = `${broadcast.viewer.url}live.m3u8`;
    // Debian's Chromium has no HEVC decoder.
    if (!isHevc) {
      browser = await launchBrowser();
      clients.push(...(await Promise.all(["hls.js", "Shaka", "Chromium"].map((name) => startBrowserPlayer(name, browser, url)))));
    }
    clients.push(startFfmpeg(broadcast, url), startMpv(broadcast, url));
    await checker.start(url);
  });

  after(async () => {
    checker.stop();
    await browser?.close();
    await broadcast.stop();
  });

  defineStep("every client plays", waitForNewFrames);

  defineStep("hls.js is at most 2 s behind the encoder", async (context) => {
    if (isHevc) return context.skip();
    const delaysMs = [];
    while (delaysMs.length < START_COUNT) {
      const { page, listFrames } = await startBrowserPlayer("hls.js", browser, url);
      await waitForFrames(page, 2 * FRAME_RATE);
      const lastIndex = (await listFrames()).at(-1);
      delaysMs.push(((encodedFrameCount - lastIndex) * 1000) / FRAME_RATE);
      await page.close();
    }
    const message = `new players are ${delaysMs.join(", ")} ms behind the encoder`;
    context.diagnostic(message);
    // A stall of a busy machine leaves a player behind for good, but not by the length of the playlist.
    delaysMs.sort((first, second) => first - second);
    assert.ok(delaysMs[(START_COUNT - 1) / 2] <= MAX_DELAY_MS && delaysMs.at(-1) < MAX_STALLED_DELAY_MS, message);
  });

  defineStep("a missing chunk of video is a discontinuity", async () => {
    let remainingCount = CHUNK_PACKET_COUNT;
    keepsPacket = (packet) => readPid(packet) !== VIDEO_PID || remainingCount-- <= 0;
    await waitUntil("each playlist has a discontinuity", () => checker.playlists.every(({ segments }) => segments.at(-1).discontinuitySequence));
    await waitForNewFrames();
  });

  defineStep("a pause of the audio is a gap", async () => {
    // The encoder leaves out three whole PES packets, so no continuity counter shows a loss.
    let [startCount, droppedCount] = [0, 0];
    keepsPacket = (packet) => {
      if (readPid(packet) !== VIDEO_PID + 1) return true;
      if (packet[1] & 0x40) startCount++;
      const isPaused = startCount >= 1 && startCount <= 3;
      droppedCount += Number(isPaused);
      packet[3] = (packet[3] & 0xf0) | ((packet[3] - droppedCount) & 0x0f);
      return !isPaused;
    };
    await waitUntil("the audio has a gap", () => checker.playlists[1].segments.some(({ gap }) => gap));
    await waitForNewFrames();
  });

  defineStep("chunks that the viewer skips are a discontinuity", async () => {
    const getNumber = () => checker.playlists[0].segments.at(-1).discontinuitySequence;
    const previousNumber = getNumber();
    broadcast.viewer.process.kill("SIGSTOP");
    await sleep(5000);
    broadcast.viewer.process.kill("SIGCONT");
    await waitUntil("the playlist has another discontinuity", () => getNumber() > previousNumber);
    await waitForNewFrames();
  });

  defineStep("every client plays after a failover", async () => {
    broadcast.splitters[0].process.kill("SIGKILL");
    await waitForNewFrames();
  });

  defineStep("every client plays after 8 s without a feed", async () => {
    keepsPacket = () => false;
    await sleep(8000);
    keepsPacket = () => true;
    await waitForNewFrames();
  });

  defineStep("the second language can be selected", async () => {
    assert.deepEqual(checker.multivariant.variants[0].audio.map(({ language }) => language), ["en", "de"]);
    if (isHevc) return;
    const requests = ["hls.js", "Shaka"].map((name) => findPage(name).waitForResponse(/hls\/2\/\w+\.m4s/));
    await findPage("hls.js").evaluate(() => window.player.setAudioOption({ lang: "de" }));
    await findPage("Shaka").evaluate(() => window.player.selectAudioTrack(window.player.getAudioTracks().find(({ language }) => language === "de")));
    await Promise.all(requests);
    await waitForNewFrames();
  });

  defineStep("no client has shown a damaged or an earlier frame", async () => {
    for (const { name, listFrames } of clients) {
      const indices = await listFrames();
      // Chromium's own player seeks within its buffer after a stall.
      const isWrong = (index, position) => index === null || (index < indices[position - 1] && name !== "Chromium");
      assert.deepEqual(indices.flatMap((index, position) => (isWrong(index, position) ? [[indices[position - 1], index]] : [])), [], name);
    }
  });
}

describe("HLS", { concurrency: true }, () => {
  describe("of H.264 with a GOP of 1 s", { concurrency: false }, () => defineTests({ gopSeconds: 1 }));
  describe("of H.264 with a GOP of 6 s", { concurrency: false }, () => defineTests({ gopSeconds: 6 }));
  describe("of HEVC with an open GOP of 2 s", { concurrency: false }, () => defineTests({ gopSeconds: 2, isHevc: true }));
});
