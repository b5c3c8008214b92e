// The buffer's control in virtual time, with a playhead that stalls when less than a decoder's read-ahead is buffered.

import assert from "node:assert/strict";
import { test } from "node:test";

import { DelayController } from "../../crates/proofcast-node/assets/player/delay-controller.js";

const [STEP_SECONDS, BLOCK_SECONDS, READ_AHEAD_SECONDS] = [0.01, 0.16, 0.1];

/** Returns the delay behind the source and whether playback stalls, for each step. A GOP of 2 s precedes the start. */
function simulatePlayback(durationSeconds, getLatenessSeconds, sourceRate = 1) {
  const [controller, steps] = [new DelayController(), []];
  let [blockIndex, position, rate] = [0, 0, 1];
  const getArrivalTime = (index) => ((index + 1) * BLOCK_SECONDS - 2) / sourceRate + getLatenessSeconds(index * BLOCK_SECONDS);
  for (let now = 0; now < durationSeconds; now += STEP_SECONDS) {
    if (getArrivalTime(blockIndex) <= now) controller.recordArrival(now, ++blockIndex * BLOCK_SECONDS, false);
    rate = controller.selectRate(now, position, rate);
    if (rate === null) [position, rate] = [controller.getTargetTime(now), 1];
    const hasUnderflow = blockIndex * BLOCK_SECONDS - position < READ_AHEAD_SECONDS;
    const isStalled = hasUnderflow || rate === 0;
    if (!isStalled) position += rate * STEP_SECONDS;
    steps.push({ now, delaySeconds: now * sourceRate + 2 - position, isStalled, hasUnderflow });
  }
  return steps;
}

function assertSteady(steps, startSeconds, maxDelaySeconds) {
  assert.deepEqual(steps.find(({ now, delaySeconds, isStalled }) => now > startSeconds && (isStalled || delaySeconds > maxDelaySeconds)), undefined);
}

test("an even path gets the least delay, also when the clocks drift", () => {
  for (const sourceRate of [0.998, 1, 1.002]) assertSteady(simulatePlayback(600, () => 0, sourceRate), 10, 0.45);
});

test("a path with late blocks gets a buffer that covers them", () => {
  assertSteady(simulatePlayback(120, (time) => (time % 3 < BLOCK_SECONDS ? 0.7 : 0)), 15, 1.2);
});

test("the delay falls again after the path has recovered", () => {
  assertSteady(simulatePlayback(120, (time) => (time < 20 && time % 3 < BLOCK_SECONDS ? 1.5 : 0)), 60, 0.45);
});

test("a late block holds the playhead before the decoder underflows, and no longer than it is late", () => {
  const steps = simulatePlayback(20, (time) => (time > 10 && time < 10 + BLOCK_SECONDS ? 0.3 : 0)).filter(({ now }) => now > 5);
  assert.equal(steps.find(({ hasUnderflow }) => hasUnderflow), undefined);
  const stallSeconds = steps.filter(({ isStalled }) => isStalled).length * STEP_SECONDS;
  assert.ok(stallSeconds > 0 && stallSeconds < 0.2, `playback stalls for ${stallSeconds} s`);
});

test("a single long stall adds little delay", () => {
  assertSteady(simulatePlayback(60, (time) => (time > 10 && time < 10 + BLOCK_SECONDS ? 1.7 : 0)), 14, 0.7);
});
