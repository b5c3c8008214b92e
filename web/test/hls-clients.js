// Stock HLS clients. Each is started on a URL, and lists the indices of the frames that it has shown.

import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

import HLS from "hls-parser";

import { recordFrames } from "./frames.js";
import { VIEWPORT } from "./tab.js";

const resolveModule = createRequire(import.meta.url).resolve;
const INDEX_FILTER = "crop=160:32:0:0,scale=16:2:flags=area,format=gray";
const INDEX_SIZE = 32;

/** Each `start` runs in a page of another origin than the viewer's, and pushes fatal errors to `window.errors`. */
const BROWSER_PLAYERS = {
  "hls.js": {
    script: "hls.js/dist/hls.min.js",
    start(url) {
      const player = (window.player = new window.Hls());
      player.on("hlsError", (_, { fatal, details }) => fatal && window.errors.push(details));
      player.loadSource(url);
      player.attachMedia(document.querySelector("video"));
    },
  },
  Shaka: {
    script: "shaka-player/dist/shaka-player.compiled.js",
    async start(url) {
      const player = (window.player = new window.shaka.Player());
      player.configure("streaming.lowLatencyMode", true);
      player.addEventListener("error", ({ detail }) => detail.severity === 2 && window.errors.push(detail.code));
      await player.attach(document.querySelector("video"));
      await player.load(url);
    },
  },
  Chromium: {
    start(url) {
      Object.assign(document.querySelector("video"), { crossOrigin: "anonymous", src: url });
    },
  },
};

/** `name` is a key of `BROWSER_PLAYERS`. */
export async function startBrowserPlayer(name, browser, url) {
  const site = createServer((_, response) => response.setHeader("content-type", "text/html").end("<video muted autoplay width=320></video>"));
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const page = await browser.newPage({ viewport: VIEWPORT });
  await page.goto(`http://127.0.0.1:${site.address().port}/`);
  await page.evaluate(() => {
    window.errors = [];
    document.querySelector("video").onerror = ({ target }) => window.errors.push(target.error.message);
  });
  await page.evaluate(recordFrames);
  const { script, start } = BROWSER_PLAYERS[name];
  if (script) await page.addScriptTag({ path: resolveModule(script) });
  await page.evaluate(`({ ${start} }).start(${JSON.stringify(url)})`);
  return { name, page, listFrames: () => page.evaluate(() => window.frameIndices), listErrors: () => page.evaluate(() => window.errors) };
}

export function startFfmpeg(broadcast, url) {
  const parameters = ["-v", "error", "-nostdin", "-i", url, "-map", "0:v", "-vf", INDEX_FILTER, "-vsync", "passthrough", "-flush_packets", "1", "-f", "rawvideo", "-"];
  return recordProgram("ffmpeg", broadcast.spawnProgram("ffmpeg", [...parameters, "-map", "0:a", "-f", "null", "/dev/null"], ["ignore", "pipe", "pipe"]));
}

export function startMpv(broadcast, url) {
  // mpv can round its first audio timestamp to -1, which NUT refuses without `output_ts_offset`.
  const muxerOptions = "flush_packets=1,max_interleave_delta=1,output_ts_offset=10";
  const output = ["--o=-", "--of=nut", "--ovc=rawvideo", "--oac=pcm_s16le", `--ofopts=${muxerOptions}`, `--vf=lavfi=[${INDEX_FILTER}]`];
  const player = broadcast.spawnProgram("mpv", ["--no-config", "--msg-level=all=error", "--ytdl=no", ...output, url], ["ignore", "pipe", "pipe"]);
  const parameters = ["-v", "error", "-analyzeduration", "1", "-i", "-", "-an", "-c", "copy", "-flush_packets", "1", "-f", "rawvideo", "-"];
  return recordProgram("mpv", broadcast.spawnProgram("ffmpeg", parameters, [player.stdout, "pipe", "ignore"]), player);
}

/** The standard output of `child` is the index rows of each frame, in gray. The stream is live, so any exit of `player` is an error. */
function recordProgram(name, child, player = child) {
  const [pieces, messages] = [[], []];
  player.stderr.on("data", (bytes) => messages.push(bytes));
  child.stdout.on("data", (bytes) => pieces.push(bytes));
  const readWord = (pixels) => pixels.reduce((word, pixel, bit) => word | (Number(pixel > 127) << bit), 0);
  const listFrames = () => {
    const bytes = Buffer.concat(pieces);
    return Array.from({ length: Math.floor(bytes.length / INDEX_SIZE) }, (_, frame) => {
      const [index, checksum] = [0, 16].map((offset) => readWord(bytes.subarray(frame * INDEX_SIZE + offset).subarray(0, 16)));
      return (index * 40503 + 12345) % 65536 === checksum ? index : null;
    });
  };
  const describeExit = () => `exit status ${player.exitCode ?? player.signalCode}: ${messages.join("").slice(-1000)}`;
  return { name, child, listFrames, listErrors: () => ((player.exitCode ?? player.signalCode) === null ? [] : [describeExit()]) };
}

/**
 * The last part of a segment may be short, but the parser allows that only once the segment's end is listed.
 * So the newest part's duration is checked at the next reload.
 */
function parseMediaPlaylist(text) {
  const partTarget = text.match(/PART-TARGET=([\d.]+)/)[1];
  return HLS.parse(text.replace(/(?<=#EXT-X-PART:DURATION=)[\d.]+(?=,.*\n#EXT-X-PRELOAD-HINT)/, partTarget));
}

/** Reloads every playlist with a strict parser, and records each violation of the rules for a live playlist. */
export class PlaylistChecker {
  errors = new Set();
  /** The latest media playlists, the video's first. */
  playlists = [];
  #isStopped = false;
  #descriptions = new Map();

  async start(url) {
    HLS.setOptions({ strictMode: true });
    this.multivariant = HLS.parse(await (await fetch(url)).text());
    const [variant] = this.multivariant.variants;
    [variant, ...variant.audio].forEach(({ uri }, index) => this.#reload(new URL(uri, url), index));
  }

  stop() {
    this.#isStopped = true;
  }

  async #reload(url, index) {
    while (!this.#isStopped && !this.playlists[index]?.endlist) {
      try {
        const response = await fetch(url);
        if (response.status === 503) continue;
        this.#checkPlaylist(parseMediaPlaylist(await response.text()), index);
        const { mediaSequenceNumber, uri, parts } = this.playlists[index].segments.at(-1);
        url.search = `_HLS_msn=${mediaSequenceNumber}&_HLS_part=${parts.filter(({ hint }) => uri || !hint).length}`;
      } catch (error) {
        if (!this.#isStopped) this.errors.add(`${url}: ${error.message}`);
        await sleep(200);
      }
    }
  }

  #checkPlaylist(playlist, index) {
    const previous = this.playlists[index] ?? playlist;
    this.playlists[index] = playlist;
    if (playlist.partTargetDuration !== previous.partTargetDuration) throw new Error("the part target changed");
    if (playlist.mediaSequenceBase < previous.mediaSequenceBase) throw new Error("the media sequence number decreased");
    for (const segment of playlist.segments.filter(({ uri }) => uri)) {
      const key = `${index}/${segment.mediaSequenceNumber}`;
      const description = JSON.stringify([segment.uri, segment.duration, segment.discontinuitySequence, segment.programDateTime, segment.map.uri]);
      if ((this.#descriptions.get(key) ?? description) !== description) throw new Error(`segment ${key} changed to ${description}`);
      this.#descriptions.set(key, description);
    }
  }
}
