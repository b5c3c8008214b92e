// The package on the V8 of Chromium 94, as in televisions of 2023. Node.js 16 has that V8, and scripts/install-test-tools.sh installs it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gzipSync } from "node:zlib";

import { TARGET_DIRECTORY } from "./broadcast.js";

const NODE_16 = join(TARGET_DIRECTORY, "node16/bin/node");
const options = { skip: !existsSync(NODE_16) && `${NODE_16} does not exist; installing it needs micromamba` };
const readPackageFile = (name) => readFileSync(join(TARGET_DIRECTORY, "web", name));
const runNode16 = (script) => execFileSync(NODE_16, ["--input-type=module", "--eval", script], { cwd: join(TARGET_DIRECTORY, "web"), encoding: "utf8" });

test("V8 9.4 starts a viewer in the worker's script", options, () => {
  // The base point of Ed25519 is a valid key.
  const link = `proofcast://127.0.0.1:1/58${"66".repeat(31)}#gateways=ws://127.0.0.1:1/gateway`;
  const output = runNode16(`
    import { webcrypto } from "node:crypto";
    import { readFileSync } from "node:fs";
    const postMessage = (message) => message.kind === "started" || process.exit(console.log(JSON.stringify({ ...message, version: process.versions.v8 })));
    Object.assign(globalThis, { self: globalThis, postMessage, crypto: webcrypto, WebSocket: class {} });
    await import("./proofcast-worker.js");
    self.onmessage({ data: { kind: "start", module: new WebAssembly.Module(readFileSync("proofcast.wasm")), options: { link: "${link}" } } });`);
  const { kind, status, version } = JSON.parse(output);
  assert.deepEqual([kind, status?.state, version.slice(0, 3)], ["status", "connecting", "9.4"], output);
});

test("V8 9.4 loads the page's scripts", options, () => {
  assert.equal(runNode16('console.log(typeof (await import("./proofcast.mjs")).attach)'), "function\n");
  for (const name of ["proofcast.js", "main.js"]) execFileSync(NODE_16, ["--check", join(TARGET_DIRECTORY, "web", name)]);
});

test("the scripts call no common function that Chromium 94 lacks", () => {
  for (const name of ["proofcast.js", "main.js", "proofcast-worker.js"]) {
    assert.equal(/AbortSignal\.\w+|structuredClone|throwIfAborted|findLast|to(Sorted|Spliced|Reversed)|withResolvers|groupBy/.exec(readPackageFile(name))?.[0], undefined, name);
  }
});

test("the download is under 400 kB with gzip", () => {
  const size = ["proofcast.js", "proofcast-worker.js", "proofcast.wasm"].reduce((sum, name) => sum + gzipSync(readPackageFile(name)).length, 0);
  assert.ok(size < 400_000, `it has ${size} bytes`);
});
