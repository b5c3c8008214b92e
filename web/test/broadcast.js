// A stream for browsers on loopback: an encoder, two splitters, two gateways and the broadcaster's site.

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { EventEmitter, once } from "node:events";
import { appendFileSync, mkdtempSync, openSync, writeFileSync } from "node:fs";
import { readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { extname, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const TARGET_DIRECTORY = resolve(import.meta.dirname, "../..", process.env.CARGO_TARGET_DIR ?? "target");
export const PROGRAM = process.env.PROOFCAST_BINARY ?? join(TARGET_DIRECTORY, "debug/proofcast");
const DATAGRAM_SIZE = 1316;
// Reading the status of every tab is expensive, and the tabs need the CPU.
const POLL_INTERVAL_MS = 1000;
// The kernel gives an ephemeral port to any socket while the process that was meant to bind it starts, so these precede its range.
const [FIRST_PORT, PORT_COUNT] = [16_384, 16_384];
const CONTENT_TYPES = { ".html": "text/html", ".js": "text/javascript", ".mjs": "text/javascript", ".wasm": "application/wasm" };

// Without root, the test files share the machine's ports.
let nextPortOffset = randomInt(PORT_COUNT);

export async function waitUntil(description, isSatisfied, timeoutMs = 60_000) {
  const deadlineMs = performance.now() + timeoutMs;
  while (!(await isSatisfied())) {
    if (performance.now() > deadlineMs) throw new Error(`timed out waiting until ${description}`);
    await sleep(POLL_INTERVAL_MS);
  }
}

/** Returns loopback addresses whose ports are free for TCP and UDP, and that no earlier call returned. */
export async function allocateAddresses(count) {
  const addresses = [];
  while (addresses.length < count) {
    const port = FIRST_PORT + (nextPortOffset++ % PORT_COUNT);
    if (await isPortFree(port)) addresses.push(`127.0.0.1:${port}`);
  }
  return addresses;
}

async function isPortFree(port) {
  const sockets = [createServer().listen(port, "127.0.0.1"), createSocket("udp4").bind(port, "127.0.0.1")];
  const results = await Promise.allSettled(sockets.map((socket) => once(socket, "listening")));
  await Promise.all(sockets.map((socket) => once(socket.close(), "close")));
  return results.every(({ status }) => status === "fulfilled");
}

/** Returns the path of a clip that is small enough for two cores to play it in every tab. */
export function createClip(outputDirectory, durationSeconds = 20) {
  const clipPath = join(outputDirectory, "clip.ts");
  const source = `-v error -f lavfi -i testsrc2=size=160x90:rate=15,noise=alls=30:allf=t -t ${durationSeconds}`;
  const codec = "-c:v libx264 -preset ultrafast -g 15 -b:v 400k -maxrate 400k -bufsize 200k";
  execFileSync("ffmpeg", [...`${source} ${codec}`.split(" "), clipPath]);
  return clipPath;
}

/** Emits `packets` with each piece of the feed, and `request` with each URL that the site is asked for. */
export class Broadcast extends EventEmitter {
  directory = mkdtempSync(join(tmpdir(), "proofcast-web-"));
  /** The directories that the site serves, by the first segment of the path. */
  siteDirectories = { web: join(TARGET_DIRECTORY, "web"), hostile: join(TARGET_DIRECTORY, "web-hostile") };
  /** The name of the rendition whose feed is dropped. */
  stoppedRendition = null;
  #processes = [];
  #socket = createSocket("udp4");
  #site = createServer((request, response) => this.#serveFile(request, response));

  /** `clipPath` is looped. With `hasCache`, the first splitter's origin is the stream's HTTP cache. With `isNative`, the stream is for `proofcast watch`.
   * With `renditionNames`, each video track of the clip is one rendition. */
  async start(clipPath, { hasCache = false, isNative = false, extraConfig = "", renditionNames = [] } = {}) {
    const [origin, ...addresses] = await allocateAddresses(9);
    this.splitters = [0, 1].map(() => ({ listen: addresses.pop(), admin: addresses.pop(), input: addresses.pop() }));
    this.gateways = addresses.map((address) => ({ address }));
    const cacheArguments = hasCache ? ["--cdn-url", `http://${origin}`] : [];
    this.runCommand("init", ".", ...this.splitters.flatMap(({ listen }) => ["--splitter", listen]), ...cacheArguments);
    const urls = JSON.stringify(addresses.map((address) => `ws://${address}/gateway`));
    const table = `[browsers]\ngateway_urls = ${urls}\ngateway_networks = ["127.0.0.0/8"]\n`;
    appendFileSync(join(this.directory, "splitter.toml"), (isNative ? "" : table) + extraConfig);
    this.link = this.runCommand("link", "--config", "splitter.toml").trim();
    writeFileSync(join(this.directory, "stream.link"), this.link);

    for (const splitter of this.splitters) splitter.renditionInputs = await allocateAddresses(renditionNames.length);
    if (renditionNames.length > 0) this.#startLadder(clipPath, renditionNames);
    else this.#startFeed(clipPath);
    for (const [index, splitter] of this.splitters.entries()) {
      const { listen, admin, input, renditionInputs } = splitter;
      const renditions = renditionNames.flatMap((name, rendition) => ["--rendition", `${name}=udp://${renditionInputs[rendition]}`]);
      const options = ["--listen", listen, "--admin", admin, ...(renditions.length > 0 ? renditions : ["--input", `udp://${input}`])];
      if (index === 0) options.push("--origin", origin);
      splitter.process = this.spawnCommand(`splitter${index}`, "splitter", "--config", "splitter.toml", ...options);
      await waitUntilHealthy(admin);
    }
    if (isNative) return;
    await this.startGateway(0);
    await this.startGateway(1);
    await once(this.#site.listen(0, "127.0.0.1"), "listening");
    this.siteUrl = `http://127.0.0.1:${this.#site.address().port}`;
  }

  async startGateway(index) {
    const gateway = this.gateways[index];
    const options = ["--listen", gateway.address, "--page", this.siteDirectories.web];
    gateway.process = this.spawnCommand(`gateway${index}`, "gateway", "stream.link", ...options);
    await waitUntilHealthy(gateway.address);
  }

  /** Starts `proofcast watch` on the same address each time. Its page is at `viewer.url`. */
  async startViewer() {
    const address = this.viewer?.address ?? (await allocateAddresses(1))[0];
    const process = this.spawnCommand("viewer", "watch", "stream.link", "--identity", "viewer.key", "--http", address);
    this.viewer = { address, process, url: `http://${address}/` };
    await waitUntil("the viewer serves its page", () => fetch(this.viewer.url).then(({ ok }) => ok, () => false));
  }

  async getSplitterStatus(index) {
    return (await fetch(`http://${this.splitters[index].admin}/api/status`)).json();
  }

  runCommand(...parameters) {
    return execFileSync(PROGRAM, parameters, { cwd: this.directory, encoding: "utf8", stdio: "pipe" });
  }

  spawnCommand(name, ...parameters) {
    const log = openSync(join(this.directory, `${name}.log`), "a");
    return this.spawnProgram(PROGRAM, [...parameters, "--exit-on-stdin-close"], ["pipe", log, log]);
  }

  spawnProgram(program, parameters, stdio) {
    this.#processes.push(spawn(program, parameters, { cwd: this.directory, stdio }));
    return this.#processes.at(-1);
  }

  async stop() {
    this.removeAllListeners();
    for (const child of this.#processes) child.kill("SIGKILL");
    this.#socket.close();
    this.#site.close().closeAllConnections();
    // A killed browser's children still write to its profile for a moment.
    await waitUntil("the directory is removed", () => rm(this.directory, { recursive: true }).then(() => true, () => false));
  }

  #startFeed(clipPath) {
    const parameters = ["-v", "error", "-re", "-stream_loop", "-1", "-i", clipPath, "-map", "0", "-c", "copy", "-f", "mpegts", "-"];
    const encoder = this.spawnProgram("ffmpeg", parameters, ["ignore", "pipe", "inherit"]);
    encoder.stdout.on("data", (bytes) => this.emit("packets", bytes));
    this.on("packets", (bytes) => this.#sendPackets(bytes, ({ input }) => input));
  }

  #startLadder(clipPath, names) {
    const outputs = names.flatMap((_, index) => `-map 0:v:${index} -map 0:a -c copy -flush_packets 1 -f mpegts pipe:${3 + index}`.split(" "));
    const encoder = this.spawnProgram("ffmpeg", ["-v", "error", "-re", "-i", clipPath, ...outputs], ["ignore", "ignore", "inherit", ...names.map(() => "pipe")]);
    for (const [index, name] of names.entries()) {
      encoder.stdio[3 + index].on("data", (bytes) => this.emit(`packets ${name}`, bytes));
      this.on(`packets ${name}`, (bytes) => name === this.stoppedRendition || this.#sendPackets(bytes, ({ renditionInputs }) => renditionInputs[index]));
    }
  }

  #sendPackets(bytes, getAddress) {
    for (let offset = 0; offset < bytes.length; offset += DATAGRAM_SIZE) {
      const datagram = bytes.subarray(offset, offset + DATAGRAM_SIZE);
      for (const splitter of this.splitters) this.#socket.send(datagram, Number(getAddress(splitter).split(":")[1]), "127.0.0.1");
    }
  }

  async #serveFile(request, response) {
    const url = new URL(request.url, this.siteUrl);
    this.emit("request", url);
    const [, name, ...segments] = url.pathname.split("/");
    if (name === "") {
      return response.setHeader("content-type", "text/html").end("<!doctype html><video muted width=320></video>");
    }
    const body = await readFile(join(this.siteDirectories[name] ?? "/nonexistent", ...segments)).catch(() => null);
    const contentType = CONTENT_TYPES[extname(segments.at(-1) ?? "")] ?? "application/octet-stream";
    response.writeHead(body ? 200 : 404, { "content-type": contentType }).end(body);
  }
}

export function waitUntilHealthy(address) {
  const isHealthy = () => fetch(`http://${address}/healthz`).then(({ ok }) => ok, () => false);
  return waitUntil(`${address} is healthy`, isHealthy);
}
