// An unmodified hls.js on a tab's viewer. The tests share the broadcast, in order.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createRequire } from "node:module";
import { after, before, describe, test } from "node:test";

import { Broadcast, PROGRAM } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip, listRewinds, recordFrames, waitForFrames } from "./frames.js";
import { VIEWPORT, launchBrowser } from "./tab.js";

describe("hls.js in a tab", () => {
  const [broadcast, requestUrls] = [new Broadcast(), []];
  let browser, page;

  const runMatchCommand = (action) => once(broadcast.spawnProgram(PROGRAM, ["match", action, "--config", "splitter.toml"], "ignore"), "exit");

  async function assertPlayback() {
    await waitForFrames(page, 5 * FRAME_RATE);
    assert.deepEqual([await listRewinds(page), await page.evaluate(() => window.errors)], [[], []]);
  }

  before(async () => {
    await broadcast.start(createIndexedClip(broadcast.directory, { durationSeconds: 240, gopSeconds: 2 }));
    browser = await launchBrowser();
    page = await browser.newPage({ viewport: VIEWPORT });
    page.on("pageerror", (error) => console.error(error)).on("request", (request) => requestUrls.push(request.url()));
    await page.goto(broadcast.siteUrl);
    await page.addScriptTag({ url: "/web/proofcast.js" });
    await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js/dist/hls.min.js") });
    await page.evaluate(recordFrames);
    await page.evaluate(async (link) => {
      const source = await Proofcast.createHlsSource({ link });
      const hls = new window.Hls({ loader: source.createLoader(window.Hls.DefaultConfig.loader) });
      Object.assign(window, { source, hls, errors: [] });
      hls.on("hlsError", (_, { fatal, details }) => fatal && window.errors.push(details));
      hls.loadSource(source.url);
      hls.attachMedia(Object.assign(document.querySelector("video"), { autoplay: true }));
    }, broadcast.link);
  });

  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  test("plays video and audio without a request to the network", async (context) => {
    await assertPlayback();
    assert.ok(await page.$eval("video", (video) => video.webkitAudioDecodedByteCount > 0));
    assert.deepEqual(requestUrls.filter((url) => url.includes("proofcast.invalid")), []);
    context.diagnostic(`${await page.evaluate(() => window.hls.latency.toFixed(2))} s behind the tab's newest media`);
  });

  test("plays on through a failover", async () => {
    broadcast.splitters[0].process.kill("SIGKILL");
    await assertPlayback();
  });

  test("leaves other URLs to the base loader", async () => {
    const loadText = () =>
      new Promise((resolve) => {
        const { config } = window.hls;
        new config.loader(config).load({ url: location.href, responseType: "text" }, { loadPolicy: config.manifestLoadPolicy.default }, { onSuccess: ({ data }) => resolve(data) });
      });
    assert.match(await page.evaluate(loadText), /<video/);
  });

  test("ends with the match, and plays the next one", async () => {
    await runMatchCommand("end");
    await page.waitForFunction(() => window.hls.latestLevelDetails.live === false);
    await runMatchCommand("start");
    await page.waitForFunction(() => window.source.status.state !== "ended");
    await page.evaluate(() => window.hls.loadSource(window.source.url));
    await assertPlayback();
  });
});
