// Promise: 5 (viewers follow a takeover), for a tab on a stream with tickets.
// Trigger: two faults. The tab plays from the cache, its only gateway is killed, and then the active splitter hands over.
//   With CONTROL=1 the gateway stays up.
// Expected: the tab plays the successor's blocks from the cache.
// Got: it plays nothing until a gateway returns.
// Cause: crates/proofcast-proto/src/cache/block_key.rs, BlockKeySchedule::derive_key gives each epoch its own keys, and
//   only a splitter hands them out. See journal/bugs/ticketed-tab-without-gateways.md.

const http = require("node:http");

const { IS_CONTROL, allocatePort, createTicket, runScript, sleep } = require("./harness.js");

const SECRET = "0123456789abcdef0123456789abcdef";

/** Starts a cache that stores nothing and takes the first successful response of `origins`, and returns its URL. */
function startCache(origins) {
  const fetchBody = async (url) => {
    const response = await fetch(url);
    if (!response.ok) throw new Error(`${url} has status ${response.status}`);
    return Buffer.from(await response.arrayBuffer());
  };
  const port = allocatePort();
  const server = http.createServer(async (request, response) => {
    const body = await Promise.any(origins.map((origin) => fetchBody(`http://${origin}${request.url}`))).catch(() => null);
    response.writeHead(body ? 200 : 404, { "access-control-allow-origin": "*" }).end(body);
  });
  server.listen(port, "127.0.0.1");
  return `http://127.0.0.1:${port}`;
}

runScript(async (broadcast) => {
  const allocateAddresses = (count) => Array.from({ length: count }, () => `127.0.0.1:${allocatePort()}`);
  const [splitters, origins, gateways] = [2, 2, 1].map(allocateAddresses);
  const editConfig = (text) => `${text}\n[tickets]\nalgorithm = "HS256"\nsecret = "${SECRET}"\n`;
  broadcast.createStream({ splitters, gateways, cdnUrl: startCache(origins), editConfig });
  await broadcast.startBrowser();
  broadcast.startFeed();
  const active = await broadcast.startSplitter("active", splitters[0], { options: ["--origin", origins[0]] });
  await broadcast.startSplitter("standby", splitters[1], { options: ["--origin", origins[1]] });
  const gateway = await broadcast.startGateway("gateway", gateways[0]);
  const tab = await broadcast.openTab({ usePeers: false, ticket: createTicket(SECRET, "viewer", 600) });
  await tab.waitUntilPlaying();
  await sleep(2000);

  if (!IS_CONTROL) gateway.kill("SIGKILL");
  const startTimeMs = Date.now();
  active.process.kill("SIGTERM");
  await sleep(10_000);
  const gapSeconds = await tab.measureLongestGap(startTimeMs);
  return { hasFailed: gapSeconds > 6, summary: `gap_s=${gapSeconds} ${await tab.describeStatus()}` };
});
