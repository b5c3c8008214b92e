// Only the gateway names a tab's address, so a client cannot escape the join limit of its prefix.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Broadcast, createClip, waitUntil } from "./broadcast.js";
import { GatewayClient } from "./gateway-client.js";

const PREFIX_JOIN_BURST = 3;
const JOIN_COUNT = 40;

class LimitedBroadcast extends Broadcast {
  runCommand(name, ...parameters) {
    const output = super.runCommand(name, ...parameters);
    if (name === "init") {
      const path = join(this.directory, "splitter.toml");
      writeFileSync(path, readFileSync(path, "utf8").replace("[limits]", `[limits]\nprefix_joins_per_second = 1\nprefix_join_burst = ${PREFIX_JOIN_BURST}`));
    }
    return output;
  }
}

/** Joins with new identities from `clientAddress`, which the gateway takes from the header of a proxy on loopback. */
async function countAdmissions(broadcast, clientAddress, getClaimedAddress) {
  const startTimeMs = performance.now();
  let admittedCount = 0;
  for (let index = 0; index < JOIN_COUNT; index++) {
    const client = await GatewayClient.connect(broadcast.gateways[0].address, { "x-forwarded-for": clientAddress });
    admittedCount += Number((await client.joinStream(broadcast.link, broadcast.splitters[0].listen, getClaimedAddress(index))) === "welcome");
    client.close();
  }
  return { admittedCount, allowedCount: PREFIX_JOIN_BURST + Math.ceil((performance.now() - startTimeMs) / 1000) };
}

test("a client that writes its own introduction is not admitted, and an honest one only up to its prefix's limit", async (context) => {
  const broadcast = new LimitedBroadcast();
  context.after(() => broadcast.stop());
  await broadcast.start(createClip(broadcast.directory));
  await waitUntil("the first splitter is active", async () => (await broadcast.getSplitterStatus(0)).role === "active");

  const honest = await countAdmissions(broadcast, "192.0.2.1", () => undefined);
  assert.ok(honest.admittedCount > 0 && honest.admittedCount <= honest.allowedCount, JSON.stringify(honest));
  const hostile = await countAdmissions(broadcast, "198.51.100.1", (index) => `10.27.${index}.1:1`);
  assert.equal(hostile.admittedCount, 0);
});
