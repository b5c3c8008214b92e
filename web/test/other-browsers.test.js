// The player in Firefox and WebKitGTK, which has the ManagedMediaSource of an iPhone. They share one broadcast.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Broadcast, waitUntil } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip, recordFrames } from "./frames.js";
import { openFirefoxTab, openWebKitTab } from "./tab.js";

const TIMEOUT_MS = 90_000;

/** Runs in the page, after `recordFrames`. */
function reportFrames() {
  const [video, { fields }] = [document.querySelector("video"), window];
  Object.assign(fields, { errors: [], sessionCount: 0 });
  video.addEventListener("error", () => fields.errors.push(video.error.message));
  video.addEventListener("loadstart", () => fields.sessionCount++);
  window.addEventListener("error", ({ message }) => fields.errors.push(message));
  setInterval(() => {
    const indices = window.frameIndices.filter((index) => index !== null);
    fields.rewinds = indices.flatMap((index, position) => (index < indices[position - 1] ? [[indices[position - 1], index]] : []));
    [fields.shownCount, fields.lastIndex] = [indices.length, indices.at(-1)];
  }, 200);
}

describe("the player", { concurrency: true }, () => {
  const broadcast = new Broadcast();
  const script = `(${recordFrames})(); (${reportFrames})();`;
  let lossCount = 0;

  before(async () => {
    await broadcast.start(createIndexedClip(broadcast.directory, { durationSeconds: 200, gopSeconds: 2 }));
    // Every 5 s, the feed loses 0.2 s.
    const [sendPackets] = broadcast.listeners("packets");
    broadcast.off("packets", sendPackets).on("packets", (bytes) => {
      lossCount = Math.floor(performance.now() / 5000);
      if (performance.now() % 5000 > 200) sendPackets(bytes);
    });
  });
  after(() => broadcast.stop());

  /** Returns the count of sessions that the player has needed. */
  async function assertPlayback(context, getStatus) {
    const waitForStatus = (description, isSatisfied) =>
      waitUntil(description, () => isSatisfied(getStatus()), TIMEOUT_MS).catch((error) => assert.fail(`${error.message}: ${JSON.stringify(getStatus())}`));
    await waitForStatus("frames are shown", ({ shownCount }) => shownCount > FRAME_RATE);
    const firstLossCount = lossCount;
    await waitForStatus("three losses have passed", () => lossCount >= firstLossCount + 3);
    const earlier = getStatus();
    await waitForStatus("it plays near the live edge", ({ shownCount, playback }) => shownCount > earlier.shownCount + FRAME_RATE && playback.delaySeconds < 1.5);
    const { errors, rewinds, sessionCount, playback, shownCount, lastIndex } = getStatus();
    context.diagnostic(`${shownCount} frames up to index ${lastIndex}, ${playback.delaySeconds.toFixed(2)} s behind the newest`);
    assert.deepEqual({ errors, rewinds }, { errors: [], rewinds: [] });
    assert.deepEqual([playback.codecs, playback.unsupportedCodecs], [["H.264 video", "AAC audio"], []]);
    return sessionCount;
  }

  test("plays through losses in Firefox", async (context) => {
    const [firefox, getStatus] = openFirefoxTab(broadcast, script);
    context.after(() => firefox.kill());
    assert.equal(await assertPlayback(context, getStatus), 1);
  });

  for (const [name, prelude] of [["MediaSource", ""], ["ManagedMediaSource", "delete window.MediaSource;"]]) {
    test(`plays through losses in WebKitGTK with ${name}`, async (context) => {
      const [close, getStatus] = await openWebKitTab(broadcast, name, prelude + script);
      context.after(close);
      // Under load, WebKitGTK stalls in about one run of 16, and the player then starts another session.
      await assertPlayback(context, getStatus);
    });
  }
});
