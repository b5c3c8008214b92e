// Real Chromium tabs on real splitters and gateways. The tests of a suite share its broadcast, in order.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { startAlteringProxy } from "./altering-proxy.js";
import { Broadcast, allocateAddresses, createClip, waitUntil, waitUntilHealthy } from "./broadcast.js";
import { getStatus, launchBrowser, openFirefoxTab, openHiddenTab, openTab } from "./tab.js";
import { startThrottlingProxy } from "./throttling-proxy.js";

// The smallest team in which viewers relay.
const TAB_COUNT = 8;

/** Waits until each of `tabs` has played `seconds` more, and returns how each one's counters have grown. */
async function measureGrowth(tabs, seconds, runAction = async () => {}) {
  const earlier = await Promise.all(tabs.map(getStatus));
  await runAction();
  const countSeconds = (status) => status.error_free_second_count + status.errored_second_count;
  let growths;
  await waitUntil(`every tab has played ${seconds} s`, async () => {
    growths = (await Promise.all(tabs.map(getStatus))).map((status, index) =>
      Object.fromEntries(Object.entries(status).map(([name, value]) => [name, value - earlier[index][name]])),
    );
    return growths.every((growth) => countSeconds(growth) >= seconds);
  });
  return growths;
}

function assertNothingMissed(growths) {
  for (const growth of growths) {
    assert.deepEqual([growth.skipped_chunk_count, growth.errored_second_count], [0, 0]);
    assert.ok(growth.frameCount > 0);
  }
}

function sumField(growths, name) {
  return growths.reduce((sum, growth) => sum + growth[name], 0);
}

/** Runs in the page, which then behaves like Chromium before version 130. */
function forbidChannelTransfer() {
  const { postMessage } = Worker.prototype;
  Worker.prototype.postMessage = function (message, transfer = []) {
    if (transfer.some((value) => value instanceof RTCDataChannel)) throw new DOMException("not transferable", "DataCloneError");
    postMessage.call(this, message, transfer);
  };
}

describe("a team of tabs", () => {
  const [broadcast, tabs] = [new Broadcast(), []];
  let browser;

  before(async () => {
    await broadcast.start(createClip(broadcast.directory));
    browser = await launchBrowser();
    while (tabs.length < TAB_COUNT) {
      tabs.push(await openTab(browser, broadcast, {}, "web", tabs.length === 0 ? forbidChannelTransfer : undefined));
      // The frames are still decoded. Compositing them without a GPU would take a fifth of a core.
      await tabs.at(-1).addStyleTag({ content: "video { display: none }" });
    }
    const isRelaying = (status) => status.path === "neighbors" && status.reachable_peer_count === TAB_COUNT - 1;
    await waitUntil("every tab reaches the others", async () => (await Promise.all(tabs.map(getStatus))).every(isRelaying));
  });

  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  test("plays decoded video that came from other tabs", async () => {
    const growths = await measureGrowth(tabs, 8);
    assertNothingMissed(growths);
    assert.ok(sumField(growths, "peer_byte_count") > sumField(growths, "splitter_byte_count"));
  });

  test("relays in a browser that cannot transfer a data channel to a worker", async () => {
    const [growth] = await measureGrowth([tabs[0]], 5);
    assert.ok(growth.peer_byte_count > 50_000 && growth.uploaded_byte_count > 50_000, JSON.stringify(growth));
  });

  test("expels a forging tab on a proof that verify-proof accepts", async () => {
    let forger, peerId;
    const listBans = () => JSON.parse(broadcast.runCommand("bans", "list", "--config", "splitter.toml", "--json"));
    const growths = await measureGrowth(tabs, 4, async () => {
      forger = await openTab(browser, broadcast, { ticket: "forge" }, "hostile");
      await waitUntil("the forger has stopped", async () => (await getStatus(forger)).state === "stopped");
      await waitUntil("its ban is stored", () => listBans().length > 0);
    });
    assertNothingMissed(growths);
    assert.match(({ peer_id: peerId } = await getStatus(forger)).problem, /banned/);
    assert.deepEqual(listBans().map((ban) => ban.peer_id), [peerId]);
    broadcast.runCommand("bans", "proof", peerId, "--config", "splitter.toml", "--output", "forger.proof");
    assert.ok(broadcast.runCommand("verify-proof", "forger.proof", "--link", "stream.link").includes(peerId));
    await forger.close();
  });

  test("misses nothing when a gateway crashes, or falls silent", async () => {
    const [first, second] = broadcast.gateways;
    assertNothingMissed(await measureGrowth(tabs, 6, () => first.process.kill("SIGKILL")));
    await broadcast.startGateway(0);
    assertNothingMissed(await measureGrowth(tabs, 8, () => second.process.kill("SIGSTOP")));
    second.process.kill("SIGCONT");
  });

  test("misses nothing in a failover", async () => {
    const growths = await measureGrowth(tabs, 8, () => broadcast.splitters[0].process.kill("SIGKILL"));
    assertNothingMissed(growths);
    assert.ok(growths.every((growth) => growth.epoch > 0));
  });

  test("leaves the team on destroy()", async () => {
    await tabs.pop().evaluate(() => window.player.destroy());
    await waitUntil("the tab has left", async () => (await broadcast.getSplitterStatus(1)).viewer_count === TAB_COUNT - 1, 3000);
  });

  test("keeps relaying in a hidden tab", async () => {
    const getHiddenStatus = openHiddenTab(broadcast);
    await waitUntil("the hidden tab relays", () => getHiddenStatus().isHidden && getHiddenStatus().relay_turn_count > 0);
    // The start of a second browser takes all cores of a small machine, and must not be measured.
    await measureGrowth(tabs, 4);
    const earlier = getHiddenStatus();
    const visible = await measureGrowth(tabs, 15);
    const getGrowth = (name) => getHiddenStatus()[name] - earlier[name];
    assertNothingMissed(visible);
    assert.ok(getHiddenStatus().isHidden);
    assert.equal(getGrowth("skipped_chunk_count"), 0);
    assert.ok(getGrowth("uploaded_byte_count") > sumField(visible, "uploaded_byte_count") / visible.length / 4);
  });

  test("plays and relays in Firefox", async (context) => {
    const [firefox, getFirefoxStatus] = openFirefoxTab(broadcast);
    context.after(() => firefox.kill());
    const isRelaying = (status) => status.frameCount > 60 && status.peer_byte_count > 100_000 && status.uploaded_byte_count > 100_000;
    await waitUntil("Firefox plays and relays", () => isRelaying(getFirefoxStatus()), 120_000);
  });
});

describe("one tab", () => {
  const broadcast = new Broadcast();
  let browser;

  before(async () => {
    await broadcast.start(createClip(broadcast.directory), { hasCache: true });
    browser = await launchBrowser();
  });

  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  test("plays over HTTP alone once its user turns relaying off, and is still counted", async () => {
    const neighbor = await openTab(browser, broadcast);
    const page = await browser.newPage();
    await page.goto(`http://${broadcast.gateways[0].address}/`);
    const hasPeerCount = (count) => async () => (await getStatus(neighbor)).team_size === count + 1;
    await waitUntil("the neighbor knows the page", hasPeerCount(1));
    assert.match(await page.textContent("#sharing"), /see your IP address/);
    await page.uncheck("#use-peers");
    await waitUntil("the neighbor knows nobody", hasPeerCount(0));
    await page.waitForFunction(() => document.querySelector("video").currentTime > 3);
    assert.equal(await page.textContent("#path"), "HTTP cache");
    assert.equal((await broadcast.getSplitterStatus(0)).viewer_count, 2);
    assert.equal((await getStatus(neighbor)).team_size, 1);
    await Promise.all([page.close(), neighbor.close()]);
  });

  test("plays without WebRTC, as an ES module", async () => {
    const page = await browser.newPage();
    await page.goto(broadcast.siteUrl);
    const usesPeers = await page.evaluate(async (link) => {
      delete window.RTCPeerConnection;
      const { attach } = await import("/web/proofcast.mjs");
      window.player = await attach(document.querySelector("video"), { link });
      return window.player.usesPeers;
    }, broadcast.link);
    assert.equal(usesPeers, false);
    await waitUntil("frames are decoded", async () => (await getStatus(page)).frameCount > 30);
    await page.close();
  });

  test("rejects invalid options with their cause", async () => {
    for (const [options, expected] of [
      [{ link: "https://example.com" }, /a stream link has the form/],
      [{ link: broadcast.link.split("#")[0] }, /names no gateway/],
      [{ maxUploadKbps: -1 }, /maxUploadKbps is -1/],
      [{ ticket: "x".repeat(9000) }, /the ticket has 9000 bytes/],
    ]) {
      await assert.rejects(openTab(browser, broadcast, options), expected);
    }
  });

  test("has no backlog on a gateway path that is narrower than the stream, and plays on from the cache", async (context) => {
    const proxy = await startThrottlingProxy(broadcast.gateways[0].address);
    context.after(() => proxy.close());
    const page = await openTab(browser, broadcast, { link: broadcast.link.replace(/#gateways=[^#]+/, `#gateways=ws://127.0.0.1:${proxy.address().port}/gateway`) });
    await waitUntil("frames are decoded", async () => (await getStatus(page)).frameCount > 30);
    Object.assign(proxy, { rateKbps: 250, maxQueuedSize: 0 });
    const [growth] = await measureGrowth([page], 15);
    await page.close();
    assert.ok(proxy.maxQueuedSize < 100_000, `${proxy.maxQueuedSize} bytes were queued`);
    assert.ok(growth.splitter_byte_count > 100_000 && growth.cache_byte_count > 0, JSON.stringify(growth));
  });

  test("moves on from a gateway that reaches no splitter", async () => {
    const [address] = await allocateAddresses(1);
    broadcast.spawnCommand("isolated", "gateway", broadcast.link.replace(/\/\/[^/]+/, "//127.0.0.1:1"), "--listen", address);
    await waitUntilHealthy(address);
    // A tab starts at a random gateway, so most of the list is the isolated one.
    const link = broadcast.link.replace(/#gateways=([^,]+).*/, `#gateways=${`ws://${address}/gateway,`.repeat(4)}$1`);
    const page = await openTab(browser, broadcast, { link });
    await waitUntil("frames are decoded", async () => (await getStatus(page)).frameCount > 10);
    await page.close();
  });

  test("moves on from a gateway that reaches only the standby, and finds the one of ten that works", async () => {
    // A splitter that fails more viewers than it serves is replaced.
    const servedTabs = [await openTab(browser, broadcast), await openTab(browser, broadcast)];
    const addresses = await allocateAddresses(10);
    const standbyLink = broadcast.link.replace(/\/\/[^/]+/, `//${broadcast.splitters[1].listen}`);
    broadcast.spawnCommand("partitioned", "gateway", standbyLink, "--listen", addresses[0]);
    await waitUntilHealthy(addresses[0]);
    const link = `${broadcast.link.split("#")[0]}#gateways=${addresses.map((address) => `ws://${address}/gateway`)}`;
    const page = await openTab(browser, broadcast, { link });
    await waitUntil("the tab names the problem", async () => (await getStatus(page)).problem === "no gateway reaches an active splitter", 20_000);
    broadcast.spawnCommand("working", "gateway", "stream.link", "--listen", addresses[9]);
    await waitUntil("frames are decoded", async () => (await getStatus(page)).frameCount > 10, 20_000);
    await Promise.all([page, ...servedTabs].map((tab) => tab.close()));
  });

  test("rejects an altered welcome, says so, and moves to the next gateway", async (context) => {
    const proxy = await startAlteringProxy(broadcast.gateways[0].address);
    context.after(() => proxy.close());
    const [address] = await allocateAddresses(1);
    const link = `${broadcast.link.split("#")[0]}#gateways=ws://127.0.0.1:${proxy.address().port}/gateway,ws://${address}/gateway`;
    const page = await openTab(browser, broadcast, { link });
    await waitUntil("the tab names the problem", async () => /has altered/.test((await getStatus(page)).problem));
    assert.equal((await getStatus(page)).verified_chunk_count, 0);
    broadcast.spawnCommand("honest", "gateway", "stream.link", "--listen", address);
    await waitUntil("frames are decoded", async () => (await getStatus(page)).frameCount > 10);
    await page.close();
  });

  test("refuses `proofcast watch`, which could reach no tab", () => {
    const link = broadcast.link.split("#")[0];
    assert.throws(() => broadcast.runCommand("watch", link, "--http", "127.0.0.1:0"), /this stream is for browsers/);
  });
});
