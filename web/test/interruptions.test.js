// The page of a tab and the page of `proofcast watch`, through the same interruptions. The two suites run concurrently.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip, listRewinds, recordFrames, waitForFrames } from "./frames.js";
import { VIEWPORT, launchBrowser, waitForText } from "./tab.js";

const CHUNK_SIZE = 1316;
const GOP_SECONDS = 4;

function definePageTests(isNative) {
  const broadcast = new Broadcast();
  let browser, page;
  /** Each replaces one of the next pieces of the feed that hold several chunks. */
  const damages = [];
  let hasFeed = true;

  before(async () => {
    await broadcast.start(createIndexedClip(broadcast.directory, { durationSeconds: 300, gopSeconds: GOP_SECONDS }), { isNative });
    const [sendPackets] = broadcast.listeners("packets");
    broadcast.off("packets", sendPackets).on("packets", (bytes) => {
      if (hasFeed) sendPackets(damages.length > 0 && bytes.length >= 2 * CHUNK_SIZE ? damages.pop()(bytes) : bytes);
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

  /** Replaces the page's viewer: by the sharing switch in a tab, and otherwise by a new process. */
  async function replaceViewer() {
    if (isNative) {
      broadcast.viewer.process.kill("SIGKILL");
      await once(broadcast.viewer.process, "exit");
      await broadcast.startViewer();
    } else {
      await page.$eval("#use-peers", (checkbox) => checkbox.click());
    }
  }

  test("never moves backward when its viewer is replaced", async () => {
    for (let count = 0; count < 3; count++) {
      await replaceViewer();
      await waitForFrames(page, 2.5 * FRAME_RATE);
    }
    assert.deepEqual(await listRewinds(page), []);
  });

  test("stays paused when its viewer is replaced, and then returns to the live edge", async () => {
    await page.$eval("video", (video) => video.pause());
    await sleep(500);
    await page.$eval("video", (video) => video.addEventListener("play", () => (window.hasResumed = true)));
    await replaceViewer();
    await waitForText(page, "#delay", /behind live/);
    await waitForText(page, "#state", /^watching/);
    assert.deepEqual(await page.$eval("video", (video) => [video.paused, window.hasResumed]), [true, undefined]);
    await page.$eval("#go-live", (button) => button.click());
    await waitForText(page, "#delay", /^Live$/);
    await waitForFrames(page, FRAME_RATE);
    assert.deepEqual(await listRewinds(page), []);
  });

  test("does not say Live during an outage of the feed", async () => {
    hasFeed = false;
    await waitForText(page, "#notice", /./);
    const texts = new Set();
    for (let count = 0; count < 40; count++) texts.add(await sleep(200).then(() => page.textContent("#delay")));
    assert.deepEqual([...texts], [""]);
    hasFeed = true;
    await waitForText(page, "#delay", /^Live$/);
    assert.deepEqual(await listRewinds(page), []);
  });

  if (!isNative) return;
  test("says that the viewer has stopped, and plays when it runs again", async () => {
    broadcast.viewer.process.kill("SIGTERM");
    await waitForText(page, "#notice", /the viewer has stopped/);
    assert.equal(await page.textContent("#delay"), "");
    await broadcast.startViewer();
    await waitForFrames(page, FRAME_RATE);
    await waitForText(page, "#notice", /^$/);
  });
}

describe("a page", { concurrency: true }, () => {
  describe("in a tab", { concurrency: false }, () => definePageTests(false));
  describe("of `proofcast watch`", { concurrency: false }, () => definePageTests(true));
});
