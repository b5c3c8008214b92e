// The player alone, on clips that start in mid-stream like a late joiner's output. The tests run concurrently.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";

import { PACKET_SIZE, getPid, hasAdaptationField } from "../../crates/proofcast-node/assets/player/packet.js";
import { VIEWPORT, launchBrowser } from "./tab.js";

const NODE_DIRECTORY = join(import.meta.dirname, "../../crates/proofcast-node");
const VIDEO_PID = 0x100;
const MUX_RATE_BPS = 1_000_000;
const TIMEOUT_MS = 40_000;

/** Returns the clip from the keyframe at `keyframeIndex` on, with the PAT and PMT that precede that. */
async function encodeClip(options, { size = "160x96", durationSeconds = 12, keyframeIndex = 1 } = {}) {
  const inputs = `-v error -f lavfi -i testsrc2=size=${size}:rate=25 -f lavfi -i sine=r=48000 -t ${durationSeconds}`;
  const parameters = `${inputs} -c:v libx264 -preset veryfast -threads 1 -g 25 ${options} -muxrate ${MUX_RATE_BPS} -f mpegts -`;
  const { stdout } = await promisify(execFile)("ffmpeg", parameters.split(" "), { encoding: "buffer", maxBuffer: 1 << 24 });
  const packets = Array.from({ length: stdout.length / PACKET_SIZE }, (_, index) => stdout.subarray(index * PACKET_SIZE, (index + 1) * PACKET_SIZE));
  const keyframes = packets.filter((packet) => getPid(packet) === VIDEO_PID && hasAdaptationField(packet) && packet[4] > 0 && packet[5] & 0x40);
  const startIndex = packets.slice(0, packets.indexOf(keyframes[keyframeIndex])).findLastIndex((packet) => getPid(packet) === 0);
  return Buffer.concat(packets.slice(startIndex));
}

/** Runs in the page. Each session gets the next of `clips` in real time, and the last one repeats. */
async function startPlayer({ clips, rateBps }) {
  const { LivePlayer } = await import("/assets/player/player.js");
  const video = document.querySelector("video");
  Object.assign(window, { video, sessionCount: 0, errors: [] });
  video.addEventListener("error", () => window.errors.push(video.error?.message));
  const openStream = async (signal) => {
    const bytes = Uint8Array.from(atob(clips[Math.min(window.sessionCount++, clips.length - 1)]), (text) => text.charCodeAt(0));
    const startTimeMs = performance.now();
    let offset = 0;
    const pull = async (controller) => {
      await new Promise((resolve) => setTimeout(resolve, 100));
      signal.throwIfAborted();
      const endOffset = Math.floor(((performance.now() - startTimeMs) * rateBps) / 8000);
      controller.enqueue(bytes.slice(offset, endOffset));
      offset = endOffset;
    };
    return new ReadableStream({ pull });
  };
  new LivePlayer(video, openStream).startPlayback((playback) => (window.playback = playback));
}

describe("the player", { concurrency: true }, () => {
  let browser;

  before(async () => (browser = await launchBrowser()));
  after(() => browser?.close());

  /** Plays `clips` until `isComplete` holds in the page, and returns the player's state. */
  async function playClips(clips, isComplete) {
    const page = await browser.newPage({ viewport: VIEWPORT });
    await page.route("**/*", (route) => {
      const { pathname } = new URL(route.request().url());
      if (pathname !== "/") return route.fulfill({ path: join(NODE_DIRECTORY, pathname) });
      return route.fulfill({ contentType: "text/html", body: '<video muted width=32></video><script src="/vendor/mpegts.js/mpegts.js"></script>' });
    });
    await page.goto("http://localhost/");
    await page.evaluate(startPlayer, { clips: clips.map((clip) => clip.toString("base64")), rateBps: MUX_RATE_BPS });
    const hasCompleted = await page.waitForFunction(isComplete, null, { polling: 200, timeout: TIMEOUT_MS }).then(() => true, () => false);
    const state = await page.evaluate(() => {
      const { video, playback, sessionCount, errors } = window;
      const hasAudio = video.webkitAudioDecodedByteCount > 0;
      return { ...playback, sessionCount, errors, hasAudio, position: video.currentTime, rangeCount: video.buffered.length };
    });
    await page.close();
    assert.ok(hasCompleted, `timed out in the state ${JSON.stringify(state)}`);
    return state;
  }

  const hasPlayedThreeGops = () => window.video.getVideoPlaybackQuality().totalVideoFrames > 75 && window.video.currentTime > 3;

  for (const [name, options] of [
    ["open GOPs", "-x264-params b-adapt=0:open-gop=1"],
    ["intra refresh", "-tune zerolatency -x264-params intra-refresh=1"],
  ]) {
    test(`starts without an IDR frame in H.264 with ${name}`, async () => {
      const { sessionCount, hasAudio, errors } = await playClips([await encodeClip(`${options} -c:a aac`)], hasPlayedThreeGops);
      assert.deepEqual({ sessionCount, hasAudio, errors }, { sessionCount: 1, hasAudio: true, errors: [] });
    });
  }

  for (const [name, options] of [
    ["AAC audio with a program config element", "-af aformat=channel_layouts=5.1(side) -c:a aac"],
    ["mono MP2 audio at 384 kb/s", "-c:a mp2"],
  ]) {
    test(`plays the video beside ${name}, and names that`, async () => {
      const state = await playClips([await encodeClip(options)], hasPlayedThreeGops);
      assert.deepEqual(state.unsupportedCodecs, [name]);
    });
  }

  test("plays the audio again when its format becomes decodable", async () => {
    const [rejectedClip, clip] = await Promise.all([encodeClip("-c:a mp2", { durationSeconds: 3 }), encodeClip("-c:a mp2 -b:a 128k")]);
    const hasSound = () => window.sessionCount === 3 && window.video.currentTime > 1 && window.video.webkitAudioDecodedByteCount > 0;
    const state = await playClips([rejectedClip, Buffer.concat([rejectedClip, clip]), clip], hasSound);
    assert.deepEqual(state.unsupportedCodecs, []);
  });

  test("plays the video beside corrupt audio, and tries the audio again", async () => {
    const [corruptClip, clip] = await Promise.all([encodeClip("-c:a aac -bsf:a noise=amount=2"), encodeClip("-c:a aac")]);
    const hasRecovered = () => {
      const { video, playback } = window;
      if (video.currentTime > 1 && playback.unsupportedCodecs[0] === "AAC audio") window.hasNamedAudio = true;
      return window.hasNamedAudio && video.currentTime > 1 && video.webkitAudioDecodedByteCount > 0;
    };
    const state = await playClips([corruptClip, corruptClip, corruptClip, clip], hasRecovered);
    assert.deepEqual(state.unsupportedCodecs, []);
  });

  test("crosses the hole that a change of resolution with a timestamp jump leaves in the buffer", async () => {
    // The audio outlasts the first clip's video, so the last frame is long. mpegts.js loses that frame.
    const firstClip = encodeClip("-vf trim=end=3.6 -c:a aac", { durationSeconds: 4 });
    const clips = await Promise.all([firstClip, encodeClip("-c:a aac", { size: "320x180", keyframeIndex: 0 })]);
    const state = await playClips([Buffer.concat(clips)], () => window.video.videoWidth === 320);
    assert.deepEqual([state.sessionCount, state.rangeCount], [1, 2]);
    assert.ok(state.position < 5.5, `the second clip starts at 3 s, but appears at ${state.position} s`);
  });
});
