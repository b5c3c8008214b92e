// Tabs on a ladder of two renditions. The tests share the broadcast, in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { Broadcast } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip, listRewinds, recordFrames, waitForFrames } from "./frames.js";
import { getStatus, launchBrowser, openTab, waitForText } from "./tab.js";

const WIDTHS = { low: 160, high: 320 };

function createLadder(outputDirectory) {
  const [sourcePath, clipPath] = [createIndexedClip(outputDirectory, { durationSeconds: 120, gopSeconds: 2 }), join(outputDirectory, "ladder.ts")];
  const tracks = `-filter_complex [0:v]setsar=1,split[low][copy];[copy]scale=${WIDTHS.high}:ih,setsar=1[high] -map [low] -map [high] -map 0:a`;
  const codecs = `-c:v libx264 -preset veryfast -g ${2 * FRAME_RATE} -sc_threshold 0 -b:v:0 300k -b:v:1 600k -c:a copy`;
  execFileSync("ffmpeg", ["-v", "error", "-i", sourcePath, ...`${tracks} ${codecs}`.split(" "), clipPath]);
  return clipPath;
}

function waitForWidth(page, name) {
  return page.waitForFunction((width) => document.querySelector("video").videoWidth === width, WIDTHS[name], { polling: 100, timeout: 60_000 });
}

describe("a ladder in tabs", () => {
  const broadcast = new Broadcast();
  let browser, page;

  async function assertRendition(tab, name) {
    await waitForWidth(tab, name);
    await waitForFrames(tab, 3 * FRAME_RATE);
    assert.deepEqual([(await getStatus(tab)).rendition, await listRewinds(tab)], [name, []]);
  }

  before(async () => {
    await broadcast.start(createLadder(broadcast.directory), { hasCache: true, renditionNames: Object.keys(WIDTHS) });
    browser = await launchBrowser();
  });

  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  test("maxRendition selects the rendition", async () => {
    const tab = await openTab(browser, broadcast, { maxRendition: "low" }, "web", recordFrames);
    await assertRendition(tab, "low");
    await tab.close();
  });

  test("the default is the highest", async () => {
    page = await openTab(browser, broadcast, {}, "web", recordFrames);
    await assertRendition(page, "high");
  });

  test("setMaxRendition changes the limit while the tab plays, and refuses an invalid name", async () => {
    await assert.rejects(page.evaluate(() => window.player.setMaxRendition("no name")), /not a valid name/);
    for (const [limit, expected] of [["low", "low"], [null, "high"]]) {
      await page.evaluate((name) => window.player.setMaxRendition(name), limit);
      await assertRendition(page, expected);
    }
  });

  test("a tab leaves a stopped feed and returns to it, and shows no frame twice", async () => {
    broadcast.stoppedRendition = "high";
    await assertRendition(page, "low");
    broadcast.stoppedRendition = null;
    await assertRendition(page, "high");
  });
});

for (const isNative of [false, true]) {
  test(`the page of ${isNative ? "proofcast watch" : "the package"} shows the rendition and its reason, and limits it`, async (context) => {
    const [broadcast, browser] = [new Broadcast(), await launchBrowser()];
    context.after(() => Promise.all([browser.close(), broadcast.stop()]));
    await broadcast.start(createLadder(broadcast.directory), { isNative, renditionNames: Object.keys(WIDTHS) });
    if (isNative) await broadcast.startViewer();
    const page = await browser.newPage();
    await page.goto(isNative ? broadcast.viewer.url : `http://${broadcast.gateways[0].address}/`);
    for (const [label, name, reason] of [["At most low", "low", /You have limited/], ["Automatic", "high", /^$/]]) {
      await page.selectOption("#max-rendition", { label });
      await waitForText(page, "#rendition-reason", reason);
      await waitForText(page, "#rendition", new RegExp(`^${name} · `));
      await waitForWidth(page, name);
      assert.equal(await page.locator("#max-rendition option:checked").textContent(), label);
    }
  });
}
