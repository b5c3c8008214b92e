import assert from "node:assert/strict";
import { test } from "node:test";

import { PACKET_SIZE, isUnitStart } from "../../crates/proofcast-node/assets/player/packet.js";
import { SilenceInserter } from "../../crates/proofcast-node/assets/player/silence.js";
import { TICKS_PER_SECOND, writeTimestamp } from "../../crates/proofcast-node/assets/player/timeline.js";

test("MP2 that starts 6 s after the video is preceded by 250 silent frames of 24 ms", () => {
  const [packet, inserter] = [new Uint8Array(PACKET_SIZE), new SilenceInserter()];
  const headers = [0x47, 0x41, 1, 0x10, 0, 0, 1, 0xc0, 0, 0, 0x80, 0x80, 5];
  packet.set([...headers, 0x21, 0, 0, 0, 0, 0xff, 0xfd, 0x44, 0xc0]);
  writeTimestamp(new DataView(packet.buffer, headers.length), 7 * TICKS_PER_SECOND);
  inserter.videoStartTime = TICKS_PER_SECOND;
  assert.equal(inserter.handlePacket(packet).filter(isUnitStart).length, 250);
});
