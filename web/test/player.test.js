// The player alone, on clips that start in mid-stream like a late joiner's output. The tests run concurrently.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";

import { AUDIO_PID, PACKET_SIZE, VIDEO_PID, createSectionPackets, getPid, isKeyframeStart, remuxPieces, replacePmt, splitBytes } from "./packets.js";
import { VIEWPORT, launchBrowser } from "./tab.js";

const NODE_DIRECTORY = join(import.meta.dirname, "../../crates/proofcast-node");
const PIECE_INTERVAL_MS = 100;
const PIECE_SIZE = 66 * PACKET_SIZE;
const MUX_RATE_BPS = (PIECE_SIZE * 8000) / PIECE_INTERVAL_MS;
const TIMEOUT_MS = 40_000;

/** Returns the clip from the keyframe at `keyframeIndex` on, with the PAT and PMT that precede that. */
async function encodeClip(options, { size = "160x96", durationSeconds = 12, keyframeIndex = 1, tonesHz = [400] } = {}) {
  const inputs = `-v error -f lavfi -i testsrc2=size=${size}:rate=25 ${tonesHz.map((tone) => `-f lavfi -i sine=r=48000:f=${tone}`).join(" ")}`;
  const maps = Array.from({ length: 1 + tonesHz.length }, (_, index) => `-map ${index}`).join(" ");
  const parameters = `${inputs} ${maps} -t ${durationSeconds} -c:v libx264 -preset veryfast -threads 1 -g 25 ${options} -muxrate ${MUX_RATE_BPS} -f mpegts -`;
  const { stdout } = await promisify(execFile)("ffmpeg", parameters.split(" "), { encoding: "buffer", maxBuffer: 1 << 24 });
  const packets = splitBytes(stdout);
  const keyframes = packets.filter(isKeyframeStart);
  const startIndex = packets.slice(0, packets.indexOf(keyframes[keyframeIndex])).findLastIndex((packet) => getPid(packet) === 0);
  return Buffer.concat(packets.slice(startIndex));
}

/** Runs in the page. Each session gets the next of `clips`, and the last one repeats. A clip is a list of pieces, which arrive in real time. */
async function startPlayer({ clips, intervalMs, usesManagedSource = false, closesStream = false }) {
  if (usesManagedSource) [window.ManagedMediaSource, window.MediaSource] = [MediaSource, undefined];
  const { LivePlayer } = await import("/assets/player/player.js");
  const video = document.querySelector("video");
  Object.assign(window, { video, sessionCount: 0, errors: [], cues: [] });
  video.addEventListener("error", () => window.errors.push(video.error?.message));
  const openStream = async (signal) => {
    const [pieces, startTimeMs] = [clips[Math.min(window.sessionCount++, clips.length - 1)], performance.now()];
    let index = 0;
    const pull = async (controller) => {
      await new Promise((resolve) => setTimeout(resolve, startTimeMs + (index + 1) * intervalMs - performance.now()));
      signal.throwIfAborted();
      if (closesStream && index >= pieces.length) return controller.close();
      controller.enqueue(Uint8Array.from(atob(pieces[index++] ?? ""), (character) => character.charCodeAt(0)));
    };
    return new ReadableStream({ pull });
  };
  const context = new AudioContext();
  const analyser = new AnalyserNode(context, { fftSize: 4096, smoothingTimeConstant: 0 });
  context.createMediaElementSource(video).connect(analyser).connect(context.destination);
  window.getToneHz = () => {
    const spectrum = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(spectrum);
    const level = Math.max(...spectrum);
    return level > -70 ? 100 * Math.round((spectrum.indexOf(level) * context.sampleRate) / analyser.fftSize / 100) : 0;
  };
  window.player = new LivePlayer(video, openStream);
  window.player.startPlayback((playback) => (window.playback = playback), ({ time, section }) => window.cues.push({ time, section: [...section] }));
}

describe("the player", { concurrency: 8 }, () => {
  let browser;

  before(async () => (browser = await launchBrowser()));
  after(() => browser?.close());

  /** Plays `clips` until `isComplete` holds in the page, and returns the player's state. */
  async function playClips(clips, isComplete, options = {}) {
    const page = await browser.newPage({ viewport: VIEWPORT });
    await page.route("**/*", (route) => {
      const { pathname } = new URL(route.request().url());
      if (pathname !== "/") return route.fulfill({ path: join(NODE_DIRECTORY, pathname) });
      return route.fulfill({ contentType: "text/html", body: "<video width=32></video>" });
    });
    page.on("pageerror", (error) => console.error(error));
    await page.goto("http://localhost/");
    const convertClip = (clip) => remuxPieces(splitBytes(clip, PIECE_SIZE)).map((records) => records.toString("base64"));
    await page.evaluate(startPlayer, { clips: clips.map(convertClip), intervalMs: PIECE_INTERVAL_MS, ...options });
    const hasCompleted = await page.waitForFunction(isComplete, null, { polling: 200, timeout: TIMEOUT_MS }).then(() => true, () => false);
    const state = await page.evaluate(() => {
      const { video, playback, sessionCount, errors, cues } = window;
      const hasAudio = video.webkitAudioDecodedByteCount > 0;
      return { ...playback, sessionCount, errors, cues, hasAudio, position: video.currentTime, rangeCount: video.buffered.length };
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
    const hasSound = () => window.sessionCount === 2 && window.video.currentTime > 1 && window.getToneHz() === 400;
    const state = await playClips([Buffer.concat([rejectedClip, clip]), clip], hasSound);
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

  test("crosses a change of resolution with a timestamp jump without a hole in the buffer", async () => {
    // The audio outlasts the first clip's video.
    const firstClip = encodeClip("-vf trim=end=3.6 -c:a aac", { durationSeconds: 4 });
    const clips = await Promise.all([firstClip, encodeClip("-c:a aac", { size: "320x180", keyframeIndex: 0 })]);
    const state = await playClips([Buffer.concat(clips)], () => window.video.videoWidth === 320);
    assert.deepEqual([state.sessionCount, state.rangeCount], [1, 1]);
    assert.ok(state.position < 5.5, `the second clip starts at 3 s, but appears at ${state.position} s`);
  });

  const hasPlayedMainAudio = () => window.video.currentTime > 6 && window.getToneHz() === 400;
  const assertUninterrupted = ({ sessionCount, errors }) => assert.deepEqual({ sessionCount, errors }, { sessionCount: 1, errors: [] });

  for (const options of ["-c:a aac", "-c:a aac -mpegts_flags latm", "-c:a libmp3lame", "-c:a mp2 -ac 2", "-c:a libopus"]) {
    test(`plays on after a loss in audio encoded with ${options}`, async () => {
      const packets = splitBytes(await encodeClip(options));
      const isLost = (index) => index > 0.2 * packets.length && index < 0.25 * packets.length;
      assertUninterrupted(await playClips([Buffer.concat(packets.filter((_, index) => !isLost(index)))], hasPlayedMainAudio));
    });
  }

  test("plays on when the audio changes between 5.1 and stereo", async () => {
    const encodePart = (channelCount, index) => encodeClip(`-c:a aac -ac ${channelCount} -output_ts_offset ${2 * index}`, { durationSeconds: index < 3 ? 2 : 10, keyframeIndex: 0 });
    assertUninterrupted(await playClips([Buffer.concat(await Promise.all([6, 2, 6, 2].map(encodePart)))], hasPlayedMainAudio));
  });

  test("plays the usable tracks of a long PMT with unsupported and silent ones", async () => {
    const subtitles = Array.from({ length: 12 }, (_, index) => [0x06, 0x200 + index, Buffer.from("\x59\x08eng\x10\0\x01\0\x01", "latin1")]);
    const clip = await encodeClip("-c:a aac -c:a:0 ac3", { tonesHz: [900, 400] });
    const entries = [[0x02, 0x300], [0x1b, VIDEO_PID], ...subtitles, [0x0f, 0x301], [0x81, AUDIO_PID], [0x0f, AUDIO_PID + 1]];
    const state = await playClips([replacePmt(clip, entries)], hasPlayedMainAudio);
    assertUninterrupted(state);
    assert.deepEqual([state.codecs, state.unsupportedCodecs], [["H.264 video", "AAC audio"], []]);
  });

  test("plays the main audio, and another language or the description on request", async () => {
    const metadata = "-metadata:s:a:0 language=eng -disposition:a:0 visual_impaired -metadata:s:a:1 language=eng -metadata:s:a:2 language=ger";
    const clip = await encodeClip(`-c:a aac ${metadata}`, { tonesHz: [900, 400, 600] });
    const hasPlayedEach = () => {
      window.steps ??= [[400, { language: "de-CH" }], [600, { language: "eng", isDescription: true }], [900, { language: "en", isDescription: true }]];
      if (window.steps.length > 0 && window.getToneHz() === window.steps[0][0]) window.player.selectAudio(window.steps.shift()[1]);
      return window.steps.length === 0;
    };
    const { audioTracks } = await playClips([clip], hasPlayedEach);
    assert.deepEqual(audioTracks.map(Object.values), [["en", true, true], ["en", false, false], ["de", false, false]]);
  });

  test("reports an SCTE-35 cue with a duration, and plays on", async () => {
    const segmentation = [...Buffer.from("CUEI"), 0, 0, 0, 7, 0x7f, 0xff, 0, 0, 0x29, 0x32, 0xe0, 0, 0, 0x30, 1, 1];
    // A time_signal for 9 s. ffmpeg's first frame has 1.4 s, and the clip starts at its second keyframe.
    const body = [0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, 5, 6, 0xfe, 0, 0x0c, 0x5c, 0x10, 0, segmentation.length + 2, 2, segmentation.length, ...segmentation];
    const [cuePacket] = createSectionPackets(0x1f4, 0xfc, body);
    const packets = splitBytes(replacePmt(await encodeClip("-c:a aac"), [[0x1b, VIDEO_PID], [0x0f, AUDIO_PID], [0x86, 0x1f4]]));
    const state = await playClips([Buffer.concat(packets.toSpliced(1000, 0, cuePacket))], hasPlayedMainAudio);
    assertUninterrupted(state);
    assert.deepEqual(state.cues.map(({ section }) => section.slice(3, -4)), [body]);
    assert.ok(Math.abs(state.cues[0].time - 6.6) < 0.3, `the cue is at ${state.cues[0].time} s`);
  });

  test("plays to the end of a stream that closes", async () => {
    const state = await playClips([await encodeClip("-c:a aac", { durationSeconds: 4 })], () => window.video.ended, { closesStream: true });
    assertUninterrupted(state);
    assert.ok(state.position > 2.8, `it ends at ${state.position} s`);
  });

  test("plays through a ManagedMediaSource", async () => {
    const isPlaying = () => window.video.currentTime > 2 && window.video.disableRemotePlayback;
    assertUninterrupted(await playClips([await encodeClip("-c:a aac")], isPlaying, { usesManagedSource: true }));
  });

  test("plays less than 1 s behind media that arrives evenly", async () => {
    const isNearLiveEdge = () => window.video.currentTime > 5 && window.playback.condition === "playing" && window.playback.delaySeconds < 0.8;
    assertUninterrupted(await playClips([await encodeClip("-c:a aac -pes_payload_size 0", { durationSeconds: 45 })], isNearLiveEdge));
  });
});
