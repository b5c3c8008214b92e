// Stock players on both outputs of `proofcast watch`, while it switches between renditions of different heights.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { Broadcast, waitUntil } from "./broadcast.js";
import { FRAME_RATE, createIndexedClip } from "./frames.js";
import { startBrowserPlayer, startFfmpeg, startMpv } from "./hls-clients.js";
import { launchBrowser } from "./tab.js";

describe("stock players on a ladder", () => {
  const [broadcast, clients] = [new Broadcast(), []];
  let browser;
  const getStatus = async () => (await fetch(`${broadcast.viewer.url}api/status`)).json();
  const listIntactFrames = async (client) => (await client.listFrames()).filter((index) => index !== null);

  /** Waits until every client has shown three seconds more than the most advanced one has now. */
  async function waitForNewFrames() {
    const lastIndices = await Promise.all(clients.map(async (client) => (await listIntactFrames(client)).at(-1) ?? 0));
    const expectedIndex = Math.max(...lastIndices) + 3 * FRAME_RATE;
    for (const client of clients) {
      await waitUntil(`${client.name} shows frame ${expectedIndex}`, async () => {
        assert.deepEqual(await client.listErrors(), [], client.name);
        return (await listIntactFrames(client)).at(-1) >= expectedIndex;
      });
    }
  }

  before(async () => {
    const [sourcePath, clipPath] = [createIndexedClip(broadcast.directory, { durationSeconds: 180, gopSeconds: 1 }), join(broadcast.directory, "ladder.ts")];
    const tracks = "-filter_complex [0:v]split[low][copy];[copy]pad=iw:2*ih[high] -map [low] -map [high] -map 0:a";
    const codecs = `-c:v libx264 -preset veryfast -g ${FRAME_RATE} -sc_threshold 0 -b:v:0 300k -b:v:1 600k -c:a copy`;
    execFileSync("ffmpeg", ["-v", "error", "-i", sourcePath, ...`${tracks} ${codecs}`.split(" "), clipPath]);
    await broadcast.start(clipPath, { isNative: true, renditionNames: ["low", "high"] });
    await broadcast.startViewer();
    browser = await launchBrowser();
    clients.push(await startBrowserPlayer("hls.js", browser, `${broadcast.viewer.url}live.m3u8`));
    for (const path of ["live.m3u8", "stream.ts"]) {
      for (const client of [startFfmpeg, startMpv].map((startClient) => startClient(broadcast, broadcast.viewer.url + path))) {
        clients.push({ ...client, name: `${client.name} on ${path}` });
      }
    }
  });

  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  test("each plays through a switch down and up, and repeats no frame", async () => {
    await waitForNewFrames();
    for (const name of ["low", "high"]) {
      await fetch(`${broadcast.viewer.url}api/max-rendition`, { method: "PUT", body: name });
      await waitUntil(`the viewer plays ${name}`, async () => (await getStatus()).rendition === name);
      await waitForNewFrames();
    }
    for (const client of clients) {
      const indices = await listIntactFrames(client);
      assert.deepEqual(indices.filter((index, position) => index < indices[position - 1]), [], client.name);
    }
  });
});
