// Captures everything that a broadcast sends on loopback, and searches it for the feed's bytes.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { test } from "node:test";

import { Broadcast, allocateAddresses, createClip, waitUntil } from "./broadcast.js";
import { getStatus, launchBrowser, openTab } from "./tab.js";

const SECRET = "a secret of the login service, with 32 bytes or more";
const TICKETS_TABLE = `[tickets]\nalgorithm = "HS256"\nsecret = "${SECRET}"\n`;
const PACKET_SIZE = 188;
const SAMPLE_SIZE = 16;
const PCAP_HEADER_SIZE = 24;
const RECORD_HEADER_SIZE = 16;
// From the start of the Ethernet header.
const [PROTOCOL_OFFSET, DESTINATION_PORT_OFFSET] = [23, 36];
const [ICMP, ICMP_QUOTE_OFFSET] = [1, 28];
// Capturing needs root.
const OPTIONS = { skip: process.getuid() !== 0 };

function createTicket(account) {
  const parts = [{ alg: "HS256" }, { sub: account, exp: Math.floor(Date.now() / 1000) + 3600 }];
  const text = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${text}.${createHmac("sha256", SECRET).update(text).digest("base64url")}`;
}

/** Starts `broadcast`, and returns a function that ends the capture and counts the frames that contain media. */
async function startCapturedBroadcast(broadcast, options) {
  const [feed, capture] = [[], []];
  const tcpdump = broadcast.spawnProgram("tcpdump", ["-i", "lo", "-B", "65536", "-Z", "root", "-w", "-"], ["ignore", "pipe", "pipe"]);
  tcpdump.stdout.on("data", (bytes) => capture.push(bytes));
  await once(tcpdump.stderr, "data");
  broadcast.on("packets", (bytes) => feed.push(bytes));
  await broadcast.start(createClip(broadcast.directory), { hasCache: true, ...options });
  return async () => {
    tcpdump.kill("SIGINT");
    await once(tcpdump, "close");
    const inputPorts = broadcast.splitters.map(({ input }) => Number(input.split(":")[1]));
    const samples = collectSamples(Buffer.concat(feed));
    const frames = splitFrames(Buffer.concat(capture)).filter((frame) => containsSample(frame, samples));
    const inputCount = frames.filter((frame) => inputPorts.includes(readDestinationPort(frame))).length;
    assert.ok(inputCount > 100, "the capture lacks the encoder's own datagrams");
    return frames.length - inputCount;
  };
}

/** Returns the last bytes of each packet, by their first four, unless they are padding. */
function collectSamples(feed) {
  const samples = new Map();
  for (let end = PACKET_SIZE; end <= feed.length; end += PACKET_SIZE) {
    const sample = feed.subarray(end - SAMPLE_SIZE, end);
    if (new Set(sample).size > SAMPLE_SIZE / 2) samples.set(sample.readInt32BE(0), sample);
  }
  return samples;
}

function splitFrames(capture) {
  const frames = [];
  for (let offset = PCAP_HEADER_SIZE; offset < capture.length; offset += RECORD_HEADER_SIZE + frames.at(-1).length) {
    const start = offset + RECORD_HEADER_SIZE;
    frames.push(capture.subarray(start, start + capture.readUInt32LE(offset + 8)));
  }
  return frames;
}

/** An ICMP error quotes the datagram that has caused it, as when the encoder feeds a dead splitter. */
function readDestinationPort(frame) {
  return frame.readUInt16BE(DESTINATION_PORT_OFFSET + (frame[PROTOCOL_OFFSET] === ICMP ? ICMP_QUOTE_OFFSET : 0));
}

function containsSample(frame, samples) {
  for (let offset = 0; offset + SAMPLE_SIZE <= frame.length; offset++) {
    if (samples.get(frame.readInt32BE(offset))?.equals(frame.subarray(offset, offset + SAMPLE_SIZE))) return true;
  }
  return false;
}

/** Returns a function that gives the viewer's status, or nothing before it listens. */
async function startViewer(broadcast, name, ...options) {
  const [address] = await allocateAddresses(1);
  broadcast.spawnCommand(name, "watch", "stream.link", "--identity", `${name}.key`, "--http", address, ...options);
  return () => fetch(`http://${address}/api/status`).then((response) => response.json(), () => ({}));
}

/** Kills the active splitter, and asserts that every viewer plays on without a skipped chunk. */
async function assertLosslessFailover(broadcast, readStatuses) {
  const earlier = await readStatuses();
  broadcast.splitters[0].process.kill("SIGKILL");
  const hasPlayedOn = (status, index) =>
    status.epoch > earlier[index].epoch && status.error_free_second_count >= earlier[index].error_free_second_count + 5;
  await waitUntil("every viewer plays the next epoch", async () => (await readStatuses()).every(hasPlayedOn));
  const listSkipCounts = (statuses) => statuses.map((status) => status.skipped_chunk_count);
  assert.deepEqual(listSkipCounts(await readStatuses()), listSkipCounts(earlier));
}

function sumField(statuses, name) {
  return statuses.reduce((sum, status) => sum + status[name], 0);
}

test("a stream without tickets shows its media to a capture", OPTIONS, async (context) => {
  const broadcast = new Broadcast();
  context.after(() => broadcast.stop());
  const countMediaFrames = await startCapturedBroadcast(broadcast, { isNative: true });
  const getViewerStatus = await startViewer(broadcast, "viewer");
  await waitUntil("the viewer plays", async () => (await getViewerStatus()).error_free_second_count >= 2);
  assert.ok((await countMediaFrames()) > 0);
});

test("a ticketed stream shows none between splitters, viewers and the cache, also in a failover", OPTIONS, async (context) => {
  const broadcast = new Broadcast();
  context.after(() => broadcast.stop());
  const countMediaFrames = await startCapturedBroadcast(broadcast, { isNative: true, extraConfig: TICKETS_TABLE });
  const viewers = [];
  while (viewers.length < 9) {
    const name = `viewer${viewers.length}`;
    viewers.push(await startViewer(broadcast, name, "--ticket", createTicket(name), ...(viewers.length === 0 ? ["--no-peers"] : [])));
  }
  const readStatuses = () => Promise.all(viewers.map((getViewerStatus) => getViewerStatus()));
  await waitUntil("viewers play, relay and use the cache", async () => {
    const statuses = await readStatuses();
    const isUsed = (name) => sumField(statuses, name) > 0;
    return statuses.every((status) => status.error_free_second_count >= 3) && ["relay_turn_count", "fetched_chunk_count"].every(isUsed);
  });
  await assertLosslessFailover(broadcast, readStatuses);
  assert.equal(await countMediaFrames(), 0);
});

test("a ticketed stream shows none between gateways, tabs and the cache, also in a failover", OPTIONS, async (context) => {
  const [broadcast, browser, tabs] = [new Broadcast(), await launchBrowser(), []];
  context.after(() => browser.close().then(() => broadcast.stop()));
  const countMediaFrames = await startCapturedBroadcast(broadcast, { extraConfig: TICKETS_TABLE });
  while (tabs.length < 3) tabs.push(await openTab(browser, broadcast, { ticket: createTicket(`tab${tabs.length}`) }));
  const readStatuses = () => Promise.all(tabs.map(getStatus));
  // The other tabs get every block pushed, so they ask the cache only if their start is slow.
  const cacheTab = await openTab(browser, broadcast, { ticket: createTicket("cache"), usePeers: false });
  await waitUntil("tabs decode frames and use the cache", async () => {
    const statuses = [await getStatus(cacheTab), ...(await readStatuses())];
    return statuses.every((status) => status.frameCount > 30) && statuses[0].fetched_chunk_count > 0;
  });
  await cacheTab.close();
  await assertLosslessFailover(broadcast, readStatuses);
  assert.equal(await countMediaFrames(), 0);
});
