// A hostile gateway: a proxy in front of a real one that alters the startup header of each welcome.

import { once } from "node:events";
import { connect, createServer } from "node:net";

// The length of two table packets as a varint, and the first bytes of the PAT.
const TABLES_PREFIX = Buffer.from([0xf8, 0x02, 0x47, 0x40, 0x00]);
// In the PAT's padding, so a tab that accepts the header still plays.
const ALTERED_OFFSET = 100;

/** Returns the listening server. */
export async function startAlteringProxy(gatewayAddress) {
  const [host, port] = gatewayAddress.split(":");
  const server = createServer((tab) => {
    const gateway = connect(Number(port), host);
    tab.on("error", () => {}).on("close", () => gateway.destroy());
    gateway.on("error", () => {}).on("close", () => tab.destroy());
    tab.pipe(gateway).on("data", (bytes) => {
      const offset = bytes.indexOf(TABLES_PREFIX);
      if (offset >= 0) bytes[offset + ALTERED_OFFSET] ^= 1;
      tab.write(bytes);
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}
