// ffmpeg decodes the rewritten stream with errors as fatal as they are in Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { RecordReader, getSample, replaceSample } from "../../crates/proofcast-node/assets/player/records.js";
import { RecoveryPointRewriter } from "../../crates/proofcast-node/assets/player/recovery.js";
import { isKeyframeStart, remuxPieces, splitBytes } from "./packets.js";

// Exceeds a refresh period.
const MAX_INEXACT_FRAME_COUNT = 30;

const runFfmpeg = (parameters, input) => execFileSync("ffmpeg", `-v error ${parameters}`.split(" "), { input, stdio: "pipe" });

function decodeFrames(file) {
  const output = runFfmpeg("-xerror -err_detect explode -threads 1 -i - -fps_mode passthrough -f framecrc -", file);
  return Array.from(output.toString().matchAll(/^0,.*?(0x\w+)/gm), ([, checksum]) => checksum);
}

function encodePackets(parameters) {
  const clip = runFfmpeg(`-f lavfi -i testsrc2=size=160x96:rate=25,fade=in:0:100 -t 5 -c:v libx264 -threads 1 -g 25 -x264-params ${parameters} -f mpegts -`);
  return splitBytes(clip);
}

/** Returns an MP4 file of `packets`, in which `rewriteFrame` has replaced each sample. */
function convertPackets(packets, rewriteFrame) {
  // A frame is complete when the next begins, so the first packet of another follows the last.
  const nextPacket = Buffer.from(packets.find(isKeyframeStart));
  nextPacket[5] |= 0x80;
  const records = new RecordReader().readRecords(remuxPieces([Buffer.concat([...packets, nextPacket])])[0]);
  const { payload } = records.find(({ kind }) => kind === "format");
  const frames = records.filter(({ kind }) => kind === "frame");
  const fragments = frames.map(({ payload, isKeyframe }) => replaceSample(payload, rewriteFrame(getSample(payload), isKeyframe)));
  return Buffer.concat([payload.subarray(payload.indexOf(" ") + 1), ...fragments]);
}

function rewritePackets(packets) {
  const rewriter = new RecoveryPointRewriter();
  return convertPackets(packets, (sample, isKeyframe) => rewriter.rewriteFrame(sample, isKeyframe));
}

for (const parameters of [
  "open-gop=1",
  "open-gop=1:b-adapt=0",
  "open-gop=1:b-adapt=0:cabac=0:ref=6",
  "open-gop=1:b-adapt=0:interlaced=1:cqm=jvt",
  "open-gop=1:b-adapt=0:b-pyramid=strict:slices=3",
  "intra-refresh=1:bframes=0",
  "intra-refresh=1:b-adapt=0",
]) {
  test(`H.264 with ${parameters} decodes to the original frames from a recovery point`, () => {
    const packets = encodePackets(parameters);
    const expectedFrames = decodeFrames(Buffer.concat(packets));
    const keyframes = packets.filter(isKeyframeStart);
    assert.ok(keyframes.length > 2);
    for (const keyframe of keyframes.slice(1, 3)) {
      const tables = packets.slice(0, packets.indexOf(keyframes[0]));
      const frames = decodeFrames(rewritePackets([...tables, ...packets.slice(packets.indexOf(keyframe))]));
      const exactFrames = frames.slice(parameters.includes("intra-refresh") ? MAX_INEXACT_FRAME_COUNT : 0);
      assert.ok(exactFrames.length > 30);
      assert.deepEqual(exactFrames, expectedFrames.slice(-exactFrames.length));
    }
  });
}

test("H.264 that starts with an IDR frame is unchanged", () => {
  const packets = encodePackets("open-gop=1");
  assert.ok(rewritePackets(packets).equals(convertPackets(packets, (sample) => sample)));
});
