// An mpegts.js loader that fetches the stream and gives it a continuous timeline.

import { ContinuousTimeline, PACKET_SIZE } from "./timeline.js";

export class ContinuousLoader extends mpegts.BaseLoader {
  #abortController = new AbortController();

  constructor() {
    super("continuous-loader");
  }

  async open({ url }) {
    this._status = mpegts.LoaderStatus.kBuffering;
    try {
      await this.#forwardStream(url);
    } catch (error) {
      if (this.#abortController.signal.aborted) return;
      this._status = mpegts.LoaderStatus.kError;
      this.onError(mpegts.LoaderErrors.EXCEPTION, { code: -1, msg: error.message });
    }
  }

  abort() {
    this.#abortController.abort();
  }

  /** Always ends with an exception, because a live stream has no normal end. */
  async #forwardStream(url) {
    const response = await fetch(url, { signal: this.#abortController.signal });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);

    const reader = response.body.getReader();
    const timeline = new ContinuousTimeline();
    let partialPacket = new Uint8Array();
    let position = 0;
    for (;;) {
      const { value, done } = await reader.read();
      if (done) throw new Error("the stream ended");
      const bytes = new Uint8Array(partialPacket.length + value.length);
      bytes.set(partialPacket);
      bytes.set(value, partialPacket.length);

      const size = bytes.length - (bytes.length % PACKET_SIZE);
      partialPacket = bytes.subarray(size);
      for (let offset = 0; offset < size; offset += PACKET_SIZE) {
        timeline.rewritePacket(bytes.subarray(offset, offset + PACKET_SIZE));
      }
      if (size > 0) this.onDataArrival(bytes.buffer.slice(0, size), position, position + size);
      position += size;
    }
  }
}
