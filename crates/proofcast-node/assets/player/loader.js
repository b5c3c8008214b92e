// Feeds mpegts.js from a ReadableStream, in whole packets.

import { PACKET_SIZE } from "./packet.js";

/**
 * Returns a class for the `customLoader` option. `rewritePacket` returns the packets that replace one.
 * Aborting `abortController` must end the stream that `openStream` resolves to.
 */
export function createLoaderClass(openStream, abortController, rewritePacket) {
  return class extends mpegts.BaseLoader {
    constructor() {
      super("stream-loader");
    }

    async open() {
      this._status = mpegts.LoaderStatus.kBuffering;
      try {
        const byteCount = await this.#forwardStream();
        this._status = mpegts.LoaderStatus.kComplete;
        this.onComplete(0, byteCount);
      } catch (error) {
        if (abortController.signal.aborted) return;
        this._status = mpegts.LoaderStatus.kError;
        this.onError(mpegts.LoaderErrors.EXCEPTION, { code: -1, msg: error.message });
      }
    }

    abort() {
      abortController.abort();
    }

    /** Returns the count of forwarded bytes. */
    async #forwardStream() {
      const reader = (await openStream()).getReader();
      let partialPacket = new Uint8Array();
      let position = 0;
      for (;;) {
        const { value, done } = await reader.read();
        if (done) return position;
        const bytes = new Uint8Array(partialPacket.length + value.length);
        bytes.set(partialPacket);
        bytes.set(value, partialPacket.length);

        const size = bytes.length - (bytes.length % PACKET_SIZE);
        partialPacket = bytes.subarray(size);
        const packets = [];
        for (let offset = 0; offset < size; offset += PACKET_SIZE) {
          packets.push(...rewritePacket(bytes.subarray(offset, offset + PACKET_SIZE)));
        }
        const output = new Uint8Array(packets.length * PACKET_SIZE);
        packets.forEach((packet, index) => output.set(packet, index * PACKET_SIZE));
        if (size > 0) this.onDataArrival(output.buffer, position, position + output.length);
        position += output.length;
      }
    }
  };
}
