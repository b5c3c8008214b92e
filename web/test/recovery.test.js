// ffmpeg decodes the rewritten stream with errors as fatal as they are in Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { PACKET_SIZE, getPid, isUnitStart } from "../../crates/proofcast-node/assets/player/packet.js";
import { RecoveryPointRewriter } from "../../crates/proofcast-node/assets/player/recovery.js";

const VIDEO_PID = 0x100;
// Exceeds a refresh period.
const MAX_INEXACT_FRAME_COUNT = 30;

const runFfmpeg = (parameters, input) => execFileSync("ffmpeg", `-v error ${parameters}`.split(" "), { input, stdio: "pipe" });

function decodeFrames(packets) {
  // Unlike mpegts.js, ffmpeg checks the continuity counter.
  let counter = 0;
  for (const packet of packets.filter((packet) => getPid(packet) === VIDEO_PID)) {
    if (packet[3] & 0x10) counter++;
    packet[3] = (packet[3] & 0xf0) | (counter & 0x0f);
  }
  const output = runFfmpeg("-xerror -err_detect explode -threads 1 -f mpegts -i - -fps_mode passthrough -f framecrc -", Buffer.concat(packets));
  return Array.from(output.toString().matchAll(/^0,.*?(0x\w+)/gm), ([, checksum]) => checksum);
}

function encodePackets(parameters) {
  const clip = runFfmpeg(`-f lavfi -i testsrc2=size=160x96:rate=25,fade=in:0:100 -t 5 -c:v libx264 -threads 1 -g 25 -x264-params ${parameters} -f mpegts -`);
  return Array.from({ length: clip.length / PACKET_SIZE }, (_, index) => clip.subarray(index * PACKET_SIZE, (index + 1) * PACKET_SIZE));
}

function rewritePackets(packets) {
  const rewriter = new RecoveryPointRewriter();
  // The repeated first frame ends the last one.
  const input = [...packets, packets.find((packet) => getPid(packet) === VIDEO_PID)].map((packet) => Uint8Array.from(packet));
  return input.flatMap((packet) => (getPid(packet) === VIDEO_PID ? rewriter.handlePacket(packet) : [packet]));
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
    const expectedFrames = decodeFrames(packets);
    const keyframes = packets.filter((packet) => getPid(packet) === VIDEO_PID && isUnitStart(packet) && packet[3] & 0x20 && packet[5] & 0x40);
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
  const packets = encodePackets("open-gop=1").filter((packet) => getPid(packet) === VIDEO_PID);
  assert.ok(Buffer.concat(rewritePackets(packets).slice(0, -1)).equals(Buffer.concat(packets)));
});
