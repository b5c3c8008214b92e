// The page of a tab and the page of `proofcast watch`, through the same interruptions. The two suites run concurrently.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Broadcast } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip, listRewinds, recordFrames, waitForFrames } from "./frames.js";
import { VIEWPORT, launchBrowser } from "./tab.js";

const CHUNK_SIZE = 1316;
const GOP_SECONDS = 4;

function definePageTests(isNative) {
  const broadcast = new Broadcast();
  let browser, page;
  /** Each replaces one of the next pieces of the feed that hold several chunks. */
  const damages = [];

  before(async () => {
    await broadcast.start(createIndexedClip(broadcast.directory, { durationSeconds: 200, gopSeconds: GOP_SECONDS }), { isNative });
    const [sendPackets] = broadcast.listeners("packets");
    broadcast.off("packets", sendPackets).on("packets", (bytes) => {
      sendPackets(damages.length > 0 && bytes.length >= 2 * CHUNK_SIZE ? damages.pop()(bytes) : bytes);
    });
    if (isNative) await broadcast.startViewer();
    browser = await launchBrowser();
    page = await browser.newPage({ viewport: VIEWPORT });
    await page.goto(isNative ? broadcast.viewer.url : `http://${broadcast.gateways[0].address}/`);
    await page.evaluate(recordFrames);
    await waitForFrames(page, FRAME_RATE);
  });

  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  const removeChunk = (bytes) => Buffer.concat([bytes.subarray(0, 376), bytes.subarray(376 + CHUNK_SIZE)]);
  const corruptPayloads = (bytes) => Buffer.from(bytes.map((byte, index) => (index > 376 && index % 188 > 30 ? 0xff : byte)));
  for (const [name, damage] of [["missing chunks", removeChunk], ["corrupt frames", corruptPayloads]]) {
    test(`never moves backward after ${name}`, async () => {
      for (let count = 0; count < 3; count++) {
        damages.push(...Array(5).fill(damage));
        await waitForFrames(page, 2.5 * FRAME_RATE);
      }
      assert.deepEqual(await listRewinds(page), []);
    });
  }
}

describe("a page", { concurrency: true }, () => {
  describe("in a tab", { concurrency: false }, () => definePageTests(false));
  describe("of `proofcast watch`", { concurrency: false }, () => definePageTests(true));
});
