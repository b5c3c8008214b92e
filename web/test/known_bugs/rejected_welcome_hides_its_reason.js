// Promise: W2 (`status.problem` says why nothing plays), and K9 (a viewer whose clock is past the expiry says so).
// Trigger: a tab's clock is past the certificate's expiry, on a stream without tickets.
//   The servers run 2 days behind under faketime. With CONTROL=1 the certificate is valid by both clocks.
// Expected: after the first welcome, `problem` keeps naming the expiry and the clock.
// Got: in 2 of 4 runs, 11 of 40 samples say "too many viewers are joining" or "no gateway reaches a splitter".
// Cause: the tab's own retries exceed the join limit, and ViewerEvent::Refused in Client::handle_event
//   (crates/proofcast-web/src/lib.rs) clears welcome_error.
// Harness: repro/gateway/harness.js, unchanged.

const { execFileSync } = require("node:child_process");
const { IS_CONTROL, PROGRAM, allocatePort, runScript, runShell, sleep } = require("./harness.js");

runScript(async (broadcast) => {
  const library = runShell("faketime -f -2d printenv LD_PRELOAD").trim();
  const prefix = ["env", `LD_PRELOAD=${library}`, "FAKETIME=-2d", "FAKETIME_DONT_FAKE_MONOTONIC=1"];
  const [first, second, gateway] = [0, 1, 2].map(() => `127.0.0.1:${allocatePort()}`);
  const editConfig = (text) => text.replace(/^main = .*$/m, `$&\nother = ["${second}"]`).replace('"splitter.cert"', '"short.cert"');
  broadcast.createStream({ splitters: [first], gateways: [gateway] });
  const parameters = `certify-splitter --root-key root.key --key splitter.key --output short.cert --valid-for ${IS_CONTROL ? 3 : 1}d`;
  execFileSync(prefix[0], [...prefix.slice(1), PROGRAM, ...parameters.split(" ")], { cwd: broadcast.directory, stdio: "pipe" });
  broadcast.writeFile("splitter.toml", editConfig(broadcast.readFile("splitter.toml")));
  broadcast.link = broadcast.runCommand("link", "--config", "splitter.toml").trim();
  broadcast.writeFile("stream.link", broadcast.link);
  broadcast.startFeed();
  await broadcast.startSplitter("first", first, { prefix });
  await broadcast.startSplitter("second", second, { prefix });
  await broadcast.startGateway("gateway", gateway, { prefix });
  await broadcast.startBrowser();
  const tab = await broadcast.openTab();
  await sleep(5000);
  const sampleCounts = {};
  for (let index = 0; index < 40; index++) {
    const { problem } = await tab.getStatus();
    if (problem) sampleCounts[problem] = (sampleCounts[problem] ?? 0) + 1;
    await sleep(500);
  }
  return { hasFailed: Object.keys(sampleCounts).some((problem) => /too many|no gateway/.test(problem)), summary: JSON.stringify(sampleCounts) };
});
