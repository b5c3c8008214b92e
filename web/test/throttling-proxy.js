// A reverse proxy with an unbounded buffer, in front of a narrow path to the tab.

import { once } from "node:events";
import { connect, createServer } from "node:net";

const WRITE_INTERVAL_MS = 20;

/** Returns the listening server. Its `rateKbps` can be changed, and `maxQueuedSize` is the peak of its buffer. */
export async function startThrottlingProxy(gatewayAddress) {
  const [host, port] = gatewayAddress.split(":");
  const server = createServer({ noDelay: true }, (tab) => {
    const gateway = connect({ port: Number(port), host, noDelay: true });
    let queue = Buffer.alloc(0);
    const timer = setInterval(() => {
      const size = (server.rateKbps * WRITE_INTERVAL_MS) / 8;
      if (queue.length > 0) tab.write(queue.subarray(0, size));
      queue = queue.subarray(size);
    }, WRITE_INTERVAL_MS);
    tab.on("error", () => {}).on("close", () => (clearInterval(timer), gateway.destroy()));
    gateway.on("error", () => {}).on("close", () => tab.destroy());
    tab.pipe(gateway).on("data", (bytes) => {
      queue = Buffer.concat([queue, bytes]);
      server.maxQueuedSize = Math.max(server.maxQueuedSize, queue.length);
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return Object.assign(server, { rateKbps: 100_000, maxQueuedSize: 0 });
}
