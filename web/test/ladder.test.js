// Tabs on a ladder of two renditions. The tests share the broadcast, in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { Broadcast } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip, listRewinds, recordFrames, waitForFrames } from "./frames.js";
import { getStatus, launchBrowser, openTab } from "./tab.js";

const WIDTHS = { low: 160, high: 320 };

describe("a ladder in tabs", () => {
  const broadcast = new Broadcast();
  let browser, page;

  async function assertRendition(tab, name) {
    await tab.waitForFunction((width) => document.querySelector("video").videoWidth === width, WIDTHS[name], { polling: 100, timeout: 60_000 });
    await waitForFrames(tab, 3 * FRAME_RATE);
    assert.deepEqual([(await getStatus(tab)).rendition, await listRewinds(tab)], [name, []]);
  }

  before(async () => {
    const [sourcePath, clipPath] = [createIndexedClip(broadcast.directory, { durationSeconds: 120, gopSeconds: 2 }), join(broadcast.directory, "ladder.ts")];
    const tracks = `-filter_complex [0:v]setsar=1,split[low][copy];[copy]scale=${WIDTHS.high}:ih,setsar=1[high] -map [low] -map [high] -map 0:a`;
    const codecs = `-c:v libx264 -preset veryfast -g ${2 * FRAME_RATE} -sc_threshold 0 -b:v:0 300k -b:v:1 600k -c:a copy`;
    execFileSync("ffmpeg", ["-v", "error", "-i", sourcePath, ...`${tracks} ${codecs}`.split(" "), clipPath]);
    await broadcast.start(clipPath, { hasCache: true, renditionNames: Object.keys(WIDTHS) });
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

  test("a tab leaves a stopped feed and returns to it, and shows no frame twice", async () => {
    broadcast.stoppedRendition = "high";
    await assertRendition(page, "low");
    broadcast.stoppedRendition = null;
    await assertRendition(page, "high");
  });
});
