// Promise: M8 (the audience figures), and N21 (a viewer that is never admitted is never counted).
// Trigger: one tab's clock is past the certificate's expiry and the servers' clocks are not (K9), with two groups.
//   The servers run 2 days behind under faketime. With CONTROL=1 the certificate is valid by both clocks.
// Expected: one tab counts as at most one viewer.
// Got: the tab plays nothing, and each group counts it as a viewer while it retries.
// Cause: crates/proofcast-viewer/src/session/mod.rs, handle_welcome abandons a rejected welcome without a leave,
//   although the splitter has created the session. The next join goes to another group.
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
  const splitters = [await broadcast.startSplitter("first", first, { prefix }), await broadcast.startSplitter("second", second, { prefix })];
  await broadcast.startGateway("gateway", gateway, { prefix });
  await broadcast.startBrowser();
  const tab = await broadcast.openTab();
  await sleep(12_000);
  const counts = [];
  for (const splitter of splitters) counts.push(Number(/^proofcast_viewers (\d+)/m.exec(await splitter.getMetrics())[1]));
  const { state, problem } = await tab.getStatus();
  return { hasFailed: counts[0] + counts[1] > 1, summary: `viewer_counts=${counts} state=${state} problem="${problem}"` };
});
