// Reads and builds MPEG-TS packets, and converts them with the package's remuxer.

import { readFileSync } from "node:fs";
import { join } from "node:path";

import { Remuxer, initSync } from "../generated/client.js";

export const PACKET_SIZE = 188;
export const [VIDEO_PID, AUDIO_PID, PMT_PID] = [0x100, 0x101, 0x1000];

initSync({ module: readFileSync(join(import.meta.dirname, "../generated/client_bg.wasm")) });

export const getPid = (packet) => ((packet[1] & 0x1f) << 8) | packet[2];
export const isUnitStart = (packet) => (packet[1] & 0x40) !== 0;
export const isKeyframeStart = (packet) => getPid(packet) === VIDEO_PID && isUnitStart(packet) && packet[3] & 0x20 && packet[4] > 0 && packet[5] & 0x40;

export function splitBytes(bytes, size = PACKET_SIZE) {
  return Array.from({ length: Math.ceil(bytes.length / size) }, (_, index) => bytes.subarray(index * size, (index + 1) * size));
}

/** Returns the records that each of `pieces` completes. */
export function remuxPieces(pieces) {
  const remuxer = new Remuxer();
  return pieces.map((packets) => Buffer.from(remuxer.push(packets, 0)));
}

export function createSectionPackets(pid, tableId, body) {
  const section = Buffer.from([tableId, 0xb0 | ((body.length + 4) >> 8), body.length + 4, ...body, 0, 0, 0, 0]);
  let crc = -1;
  for (const byte of section.subarray(0, -4)) {
    crc ^= byte << 24;
    for (let bit = 0; bit < 8; bit++) crc = (crc << 1) ^ (crc < 0 ? 0x04c11db7 : 0);
  }
  section.writeInt32BE(crc, section.length - 4);
  return splitBytes(Buffer.from([0, ...section]), PACKET_SIZE - 4).map((payload, index) =>
    Buffer.from([0x47, (index === 0 ? 0x40 : 0) | (pid >> 8), pid, 0x10 | index, ...payload, ...Array(PACKET_SIZE - 4 - payload.length).fill(0xff)]),
  );
}

/** Each of `entries` has a stream type, a PID, and optionally the bytes of its descriptors. */
export function replacePmt(clip, entries) {
  const body = entries.flatMap(([type, pid, descriptors = []]) => [type, 0xe0 | (pid >> 8), pid, 0xf0, descriptors.length, ...descriptors]);
  const packets = createSectionPackets(PMT_PID, 2, [0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0, ...body]);
  return Buffer.concat(splitBytes(clip).flatMap((packet) => (getPid(packet) === PMT_PID ? packets : [packet])));
}
