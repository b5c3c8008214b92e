// A clip whose frames show their own index, and a recorder of the frames that a page displays.

import { execFileSync } from "node:child_process";
import { join } from "node:path";

export const FRAME_RATE = 25;

/** Rows 0 to 15 of each frame hold its index in 16 bits, and rows 16 to 31 a checksum. Returns the clip's path. */
export function createIndexedClip(outputDirectory, { durationSeconds, gopSeconds }) {
  const clipPath = join(outputDirectory, "indexed.ts");
  const picture = `testsrc2=size=160x64:rate=${FRAME_RATE},noise=alls=40:allf=t[picture]`;
  const bits = `color=size=16x2:rate=${FRAME_RATE},format=gray,geq=lum='255*mod(floor(if(Y,N*40503+12345,N)/pow(2,X)),2)',scale=160:32:flags=neighbor,format=yuv420p[bits]`;
  const inputs = `-v error -f lavfi -i ${picture};${bits};[bits][picture]vstack -f lavfi -i sine=r=48000 -t ${durationSeconds}`;
  const codecs = `-c:v libx264 -preset veryfast -g ${gopSeconds * FRAME_RATE} -sc_threshold 0 -b:v 600k -maxrate 600k -bufsize 300k -c:a aac`;
  execFileSync("ffmpeg", [...`${inputs} ${codecs}`.split(" "), clipPath]);
  return clipPath;
}

/** Runs in the page. `window.frameIndices` lists the displayed frames, with `null` for one whose checksum is wrong. */
export function recordFrames() {
  const video = document.querySelector("video");
  const context = Object.assign(document.createElement("canvas"), { width: 16, height: 2 }).getContext("2d", { willReadFrequently: true });
  context.imageSmoothingEnabled = false;
  window.frameIndices = [];
  const recordFrame = () => {
    video.requestVideoFrameCallback(recordFrame);
    context.drawImage(video, 0, 0, video.videoWidth, 32, 0, 0, 16, 2);
    const [{ data }, words] = [context.getImageData(0, 0, 16, 2), [0, 0]];
    for (let bit = 0; bit < 32; bit++) if (data[bit * 4] > 127) words[bit >> 4] |= 1 << (bit & 15);
    window.frameIndices.push((words[0] * 40503 + 12345) % 65536 === words[1] ? words[0] : null);
  };
  video.requestVideoFrameCallback(recordFrame);
}

/** Returns each pair of consecutively displayed frames of which the second is the earlier. */
export async function listRewinds(page) {
  const indices = (await page.evaluate(() => window.frameIndices)).filter((index) => index !== null);
  return indices.slice(1).flatMap((index, previous) => (index < indices[previous] ? [[indices[previous], index]] : []));
}

/** Waits until the page has displayed `count` more intact frames. */
export async function waitForFrames(page, count) {
  const startCount = await page.evaluate(() => window.frameIndices.length);
  const hasFrames = ([startCount, count]) => window.frameIndices.slice(startCount).filter((index) => index !== null).length >= count;
  await page.waitForFunction(hasFrames, [startCount, count], { polling: 100, timeout: 60_000 });
}
