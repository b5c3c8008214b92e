// The alternative, with its default settings: hls.js and p2p-media-loader on an HLS stream of the same feed.

import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { join } from "node:path";

import Tracker from "bittorrent-tracker/server";
import { build } from "esbuild";

import { VIEWPORT } from "../test/tab.js";

const PLAYER_SOURCE = `
  import Hls from "hls.js";
  import { HlsJsP2PEngine } from "p2p-media-loader-hlsjs";

  window.byteCounts = { http: 0, p2p: 0 };
  window.attachPlayer = (video, trackerUrl) => {
    const core = { announceTrackers: [trackerUrl], rtcConfig: { iceServers: [] } };
    const hls = new (HlsJsP2PEngine.injectMixin(Hls))({ p2p: { core } });
    hls.p2pEngine.addEventListener("onChunkDownloaded", (size, source) => (window.byteCounts[source] += size));
    hls.attachMedia(video);
    hls.loadSource(new URL("/hls/live.m3u8", location.href).href);
    video.autoplay = true;
  };
`;

/** Starts the packager and the tracker, and returns the function that opens a tab. */
export async function startAlternative(broadcast) {
  const directory = (broadcast.siteDirectories.hls = join(broadcast.directory, "hls"));
  mkdirSync(directory);
  const stdin = { contents: PLAYER_SOURCE, resolveDir: import.meta.dirname };
  await build({ stdin, bundle: true, minify: true, outfile: join(directory, "player.js") });
  const options = "-v error -i - -c copy -f hls -hls_time 2 -hls_list_size 10 -hls_flags delete_segments+temp_file hls/live.m3u8";
  const packager = broadcast.spawnProgram("ffmpeg", options.split(" "), ["pipe", "ignore", "ignore"]);
  broadcast.on("packets", (bytes) => packager.stdin.write(bytes));
  const tracker = new Tracker({ udp: false, http: false, ws: true, stats: false });
  tracker.listen(0, "127.0.0.1");
  await once(tracker, "listening");
  const trackerUrl = `ws://127.0.0.1:${tracker.ws.address().port}`;
  return async (browser) => {
    const page = await browser.newPage({ viewport: VIEWPORT });
    await page.goto(broadcast.siteUrl);
    await page.addScriptTag({ url: "/hls/player.js" });
    await page.evaluate((url) => window.attachPlayer(document.querySelector("video"), url), trackerUrl);
    return page;
  };
}
