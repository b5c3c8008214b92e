// A clip whose frames show their own numbers, so that a tab's picture tells its age.

import { execFileSync } from "node:child_process";

const PACKET_SIZE = 188;
const VIDEO_PID = 0x100;

/**
 * Writes 3 Mb/s with a 2 s GOP, and a small picture, because the machine has no GPU.
 * The top 16 rows hold the frame number as 16 bars, lowest bit first.
 */
export function createClip(path, seconds) {
  const bars = "color=size=16x2:rate=25,geq=lum='255*mod(floor(N/pow(2,X)),2)':cb=128:cr=128,scale=320:16:flags=neighbor";
  const filter = `testsrc2=size=320x164:rate=25,noise=alls=50:allf=t[picture];${bars}[bars];[bars][picture]vstack`;
  const options = `-t ${seconds} -c:v libx264 -preset veryfast -bf 0 -g 50 -sc_threshold 0 -b:v 2800k -maxrate 2800k -bufsize 1400k -c:a aac -b:a 96k`;
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", filter, "-f", "lavfi", "-i", "sine", ...options.split(" "), path]);
}

/** Returns an array that gets the wall time at which each frame leaves the encoder. Call it before the feed starts. */
export function recordFrameTimes(broadcast) {
  const timesMs = [];
  let pending = Buffer.alloc(0);
  broadcast.on("packets", (bytes) => {
    for (pending = Buffer.concat([pending, bytes]); pending.length >= PACKET_SIZE; pending = pending.subarray(PACKET_SIZE)) {
      if ((pending.readUInt16BE(1) & 0x5fff) === (0x4000 | VIDEO_PID)) timesMs.push(Date.now());
    }
  });
  return timesMs;
}

/** Runs in a page before its scripts. It notes the first picture, and then the frame number twice a second. */
export function observeVideo() {
  window.frameSamples = [];
  const context = new OffscreenCanvas(16, 1).getContext("2d", { willReadFrequently: true });
  const sampleFrame = (video) => {
    context.drawImage(video, 0, 6, 320, 4, 0, 0, 16, 1);
    const { data } = context.getImageData(0, 0, 16, 1);
    const number = data.reduce((sum, value, index) => sum + (index % 4 === 0 && value > 127 ? 2 ** (index / 4) : 0), 0);
    window.frameSamples.push({ number, timeMs: Date.now() });
  };
  const handlePicture = ({ target }) => {
    window.firstPictureMs = performance.now();
    setInterval(() => sampleFrame(target), 500);
  };
  document.addEventListener("playing", handlePicture, { capture: true, once: true });
}
