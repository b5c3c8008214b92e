// The viewer's page and the package's behavior between joins. The tests of a suite share its broadcast, in order.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast, PROGRAM, createClip, waitUntil } from "./broadcast.js";
import { VIEWPORT, getStatus, launchBrowser, openTab, waitForText } from "./tab.js";

const SECRET = "broadcaster-secret-".repeat(2);
const PACKET_SIZE = 188;

/** Each ticket has its own account. */
function createTicket(lifetimeSeconds = 3600) {
  const claims = { sub: crypto.randomUUID(), exp: Math.floor(Date.now() / 1000) + lifetimeSeconds };
  const content = [{ alg: "HS256" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${content}.${createHmac("sha256", SECRET).update(content).digest("base64url")}`;
}

describe("eight tabs on the page of an installed demo", () => {
  const [workspace, pages] = [new Broadcast(), []];
  let browser, demo;

  const readRate = async (page, id) => parseFloat(await page.textContent(id));
  const countConnections = (page) => page.evaluate(() => window.connections.filter(({ connectionState }) => connectionState !== "closed").length);

  before(async () => {
    const options = ["--viewers", "1", "--attackers", "0", "--duration", "10m", "--input", createClip(workspace.directory, 300)];
    // As `cargo install` does.
    const installedProgram = join(workspace.directory, "bin/proofcast");
    cpSync(PROGRAM, installedProgram);
    demo = workspace.spawnProgram(installedProgram, ["demo", ...options], ["ignore", "pipe", "inherit"]);
    let [output, url] = [""];
    demo.stdout.on("data", (text) => (output += text));
    await waitUntil("the demo prints its page", () => (url = /In a browser: +(http\S+)/.exec(output)?.[1]));
    browser = await launchBrowser();
    // The tabs of one context share their storage, like those of one user.
    for (const tabCount of [2, 6]) {
      const context = await browser.newContext({ viewport: VIEWPORT });
      await context.addInitScript(() => {
        window.connections = [];
        window.RTCPeerConnection = class extends RTCPeerConnection {
          constructor(configuration) {
            window.connections.push(super(configuration));
          }
        };
      });
      for (let index = 0; index < tabCount; index++) {
        pages.push(await context.newPage());
        await pages.at(-1).goto(url);
        await pages.at(-1).addStyleTag({ content: "video, dl { display: none !important }" });
      }
    }
  });

  after(async () => {
    await browser?.close();
    if (demo?.kill("SIGTERM")) await once(demo, "exit");
    await workspace.stop();
  });

  test("relay to each other", async () => {
    for (const page of pages) {
      await waitForText(page, "#path", /Neighbors/);
      await waitForText(page, "#state", /watching/);
      const isRelaying = async () =>
        (await readRate(page, "#uploaded_byte_count")) > 0 && (await readRate(page, "#peer_byte_count")) > (await readRate(page, "#splitter_byte_count"));
      await waitUntil("the tab uploads, and gets most of the stream from other tabs", isRelaying);
      assert.ok((await countConnections(page)) > 0);
    }
  });

  test("upload nothing in any tab of a user who turns sharing off in one", async () => {
    await pages[0].uncheck("#use-peers");
    await waitForText(pages[2], "#team_size", /^6$/);
    for (const page of pages.slice(0, 2)) {
      assert.equal(await page.isChecked("#use-peers"), false);
      await page.waitForFunction(() => document.querySelector("video").currentTime > 8);
      assert.equal(await page.textContent("#path"), "Splitter (gateway)");
      assert.equal(await readRate(page, "#uploaded_byte_count"), 0);
      assert.equal(await countConnections(page), 0);
    }
  });

  test("claim no upload rate in a team that is too small to relay", async () => {
    await waitForText(pages[2], "#uploaded_byte_count", /^0\.0 /);
    assert.equal(await pages[2].textContent("#path"), "Splitter (gateway)");
    assert.doesNotMatch(await pages[2].textContent("#sharing"), /as much as/);
  });
});

describe("a stream with tickets", () => {
  const broadcast = new Broadcast();
  let browser, page;

  const getPageUrl = () => `http://${broadcast.gateways[0].address}/`;
  const countViewers = async () => (await broadcast.getSplitterStatus(0)).viewer_count;
  const runMatchCommand = (action) => once(broadcast.spawnProgram(PROGRAM, ["match", action, "--config", "splitter.toml"], "ignore"), "exit");

  /** Until the end of the test, the feed comes from a live encoder, which each `start` replaces. */
  function replaceEncoder(context) {
    const [sendPackets] = broadcast.listeners("packets");
    let child;
    broadcast.off("packets", sendPackets);
    context.after(() => child.kill("SIGKILL") && broadcast.on("packets", sendPackets));
    return {
      dropsOutput: false,
      start({ firstPid = 0x300, offsetSeconds = 0, audioSeconds = 600, audioCodec = "aac" } = {}) {
        const inputs = `-v error -re -f lavfi -i testsrc2=size=160x90:rate=15 -re -f lavfi -i sine=duration=${audioSeconds}`;
        const codecs = `-c:v libx264 -preset ultrafast -tune zerolatency -g 15 -b:v 150k -c:a ${audioCodec} -ac 2`;
        const output = `-max_interleave_delta 200000 -output_ts_offset ${offsetSeconds} -mpegts_start_pid ${firstPid} -f mpegts -`;
        child?.kill("SIGKILL");
        child = broadcast.spawnProgram("ffmpeg", `${inputs} ${codecs} ${output}`.split(" "), ["ignore", "pipe", "inherit"]);
        child.stdout.on("data", (bytes) => this.dropsOutput || sendPackets(bytes));
      },
    };
  }

  async function openPlayingPage() {
    await page.goto(`${getPageUrl()}#ticket=${createTicket()}`);
    await waitForText(page, "#state", /watching/);
  }

  before(async () => {
    await broadcast.start(createClip(broadcast.directory), { extraConfig: `[tickets]\nalgorithm = "HS256"\nsecret = "${SECRET}"\n` });
    browser = await launchBrowser();
  });
  beforeEach(async () => (page = await browser.newPage({ viewport: VIEWPORT })));
  afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));
  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  test("counts a reloaded page once", async () => {
    await openPlayingPage();
    for (let index = 0; index < 3; index++) {
      await page.reload();
      await waitForText(page, "#team_size", /[1-9]/);
      // The splitter's status is up to 50 ms old.
      await sleep(200);
      assert.equal(await countViewers(), 1);
    }
  });

  test("joins again when the page returns from the back/forward cache", async () => {
    await openPlayingPage();
    const peerId = await page.textContent("#peer_id");
    await page.evaluate(() => ["pagehide", "pageshow"].forEach((type) => dispatchEvent(new PageTransitionEvent(type, { persisted: true }))));
    await waitForText(page, "#peer_id", new RegExp(`^(?!${peerId})`));
    await waitForText(page, "#state", /watching/);
  });

  test("plays without localStorage, with sharing off, on a ticket that is added to the open page", async () => {
    await page.addInitScript(() => {
      Object.defineProperty(window, "localStorage", {
        get() {
          throw new DOMException("access is denied", "SecurityError");
        },
      });
    });
    await page.goto(getPageUrl());
    await waitForText(page, "#notice", /needs a ticket/);
    assert.equal(await page.textContent("#path"), "–");
    await page.evaluate((ticket) => (location.hash = `ticket=${ticket}`), createTicket());
    await waitForText(page, "#state", /watching/);
    assert.equal(await page.isChecked("#use-peers"), false);
  });

  test("starts with sharing off on a metered connection, and turns it off when the connection becomes metered", async () => {
    await page.context().addInitScript(() => Object.defineProperty(navigator, "connection", { value: Object.assign(new EventTarget(), { type: "cellular" }) }));
    await openPlayingPage();
    assert.equal(await page.isChecked("#use-peers"), false);
    await page.check("#use-peers");
    for (const type of ["wifi", "cellular"]) {
      assert.equal(await page.isChecked("#use-peers"), true);
      await page.evaluate((type) => Object.assign(navigator.connection, { type }).dispatchEvent(new Event("change")), type);
    }
    await page.waitForFunction(() => !document.getElementById("use-peers").checked);
    const enableDataSaver = () => Object.defineProperty(navigator, "connection", { value: { saveData: true } });
    const tab = await openTab(browser, broadcast, { ticket: createTicket() }, "web", enableDataSaver);
    assert.equal(await tab.evaluate(() => window.player.usesPeers), false);
  });

  test("retries the page's files, and says which one is missing", async () => {
    await page.route("**/stream.link", (route) => route.fulfill({ status: 502 }));
    await page.goto(`${getPageUrl()}#ticket=${createTicket()}`);
    await waitForText(page, "#notice", /stream.link.*502/);
    await page.unrouteAll();
    await waitForText(page, "#state", /watching/);
  });

  test("plays on when sharing is turned off while the page's server is down", async (context) => {
    await openPlayingPage();
    const peerId = await page.textContent("#peer_id");
    broadcast.gateways[0].process.kill("SIGKILL");
    context.after(() => broadcast.startGateway(0));
    await page.uncheck("#use-peers");
    await waitForText(page, "#peer_id", new RegExp(`^(?!${peerId})`));
    await page.waitForFunction(() => document.querySelector("video").currentTime > 1);
  });

  test("reports its status after a refusal, and plays after setTicket()", async () => {
    const tab = await openTab(browser, broadcast, { ticket: createTicket(-120) });
    await waitUntil("the ticket is refused", async () => /expired/.test((await getStatus(tab)).problem));
    await tab.evaluate(() => window.player.addEventListener("status", () => (window.hasStatus = true)));
    await tab.waitForFunction(() => window.hasStatus);
    await tab.evaluate((ticket) => window.player.setTicket(ticket), createTicket());
    await waitUntil("frames are decoded", async () => (await getStatus(tab)).frameCount > 10);
  });

  test("gives an element to the latest attach, in whichever order the calls resolve", async () => {
    await page.goto(broadcast.siteUrl);
    await page.addScriptTag({ url: "/web/proofcast.js" });
    const options = { link: broadcast.link, ticket: createTicket() };
    const heldRoute = new Promise((resolve) => page.route("**/proofcast.wasm", resolve, { times: 1 }));
    await page.evaluate((options) => {
      window.video = document.querySelector("video");
      window.cleanup = Proofcast.attach(window.video, options).then((player) => player.destroy());
    }, options);
    const route = await heldRoute;
    await page.evaluate(async (options) => {
      window.player = await Proofcast.attach(window.video, options);
    }, options);
    await page.waitForFunction(() => window.video.played.length > 0);
    const source = await page.evaluate(() => window.video.src);
    await route.continue();
    assert.equal(await page.evaluate(() => window.cleanup.then(() => window.video.src)), source);

    await page.evaluate((options) => Proofcast.attach(window.video, options).then(() => window.player.destroy()), options);
    await page.waitForFunction(() => window.video.played.length > 0);
  });

  test("plays under the documented Content Security Policy", async () => {
    const [sentence] = /^A Content Security Policy.*/m.exec(readFileSync(join(broadcast.siteDirectories.web, "README.md"), "utf8"));
    const directives = Array.from(sentence.matchAll(/`(.*?)`/g), ([, directive]) => directive);
    // The last directive is connect-src.
    const policy = `${directives.join("; ")} ${broadcast.gateways.map(({ address }) => `ws://${address}`).join(" ")}`;
    await page.route(getPageUrl(), async (route) => {
      const headers = { "content-type": "text/html", "content-security-policy": policy };
      await route.fulfill({ headers, body: await (await fetch(getPageUrl())).text() });
    });
    await page.context().grantPermissions(["local-network-access"]).catch(() => {});
    await openPlayingPage();
  });

  test("blames a stream with missing packets, not the browser", async (context) => {
    const [sendPackets] = broadcast.listeners("packets");
    let packetCount = 0;
    const sendSomePackets = (bytes) => {
      for (let offset = 0; offset < bytes.length; offset += PACKET_SIZE) {
        if (++packetCount % 10 !== 0) sendPackets(bytes.subarray(offset, offset + PACKET_SIZE));
      }
    };
    broadcast.off("packets", sendPackets).on("packets", sendSomePackets);
    context.after(() => broadcast.off("packets", sendSomePackets).on("packets", sendPackets));
    // The page starts at the latest keyframe.
    await sleep(3000);
    await page.goto(`${getPageUrl()}#ticket=${createTicket()}`);
    await waitForText(page, "#notice", /cannot/);
    assert.match(await page.textContent("#notice"), /^The stream .* damaged/);
  });

  test("keeps the picture moving when the encoder changes its PIDs, and when its audio stops and returns", async (context) => {
    const encoder = replaceEncoder(context);
    // A restart of the player resets its counters, so these show 3 s of playback in one session.
    const waitForPlayback = (description, hasAudio) =>
      waitUntil(description, async () => {
        const readCounts = () => page.$eval("video", (video) => [video.getVideoPlaybackQuality().totalVideoFrames, video.webkitAudioDecodedByteCount]);
        const [earlier, later] = [await readCounts(), await sleep(3000).then(readCounts)];
        return later[0] - earlier[0] > 35 && later[1] > earlier[1] === hasAudio;
      }, 30_000);
    encoder.start({ firstPid: 0x200, offsetSeconds: 100 });
    await sleep(3000);
    await openPlayingPage();
    encoder.start();
    await sleep(4000);
    await waitForPlayback("the second encoder plays", true);
    encoder.start({ audioSeconds: 1 });
    await waitForPlayback("the video plays without audio", false);
    encoder.start();
    await waitForPlayback("the audio has returned", true);
  });

  test("keeps MP2 audio synchronized across gaps", async (context) => {
    const encoder = replaceEncoder(context);
    encoder.start({ audioCodec: "mp2" });
    await page.addInitScript(() => {
      const { addSourceBuffer } = MediaSource.prototype;
      window.buffers = [];
      MediaSource.prototype.addSourceBuffer = function (type) {
        window.buffers.push(addSourceBuffer.call(this, type));
        return window.buffers.at(-1);
      };
    });
    await sleep(3000);
    await openPlayingPage();
    for (const isPaused of [true, false, true, false]) {
      encoder.dropsOutput = isPaused;
      await sleep(1200);
    }
    await sleep(2000);
    const ends = await page.evaluate(() => window.buffers.slice(-2).map(({ buffered }) => buffered.end(buffered.length - 1)));
    assert.ok(Math.abs(ends[0] - ends[1]) < 0.8, `the tracks end at ${ends} s`);
  });

  test("plays the next match within 5 s of its start unless it is paused, and sends status events meanwhile", async () => {
    const tab = await openTab(browser, broadcast, { ticket: createTicket() });
    await waitUntil("frames are decoded", async () => (await getStatus(tab)).frameCount > 10);
    await tab.evaluate(() => {
      window.states = [];
      window.player.addEventListener("status", ({ detail }) => window.states.push(detail.state));
    });
    const pausedTab = await openTab(browser, broadcast, { ticket: createTicket() });
    await waitUntil("frames are decoded", async () => (await getStatus(pausedTab)).frameCount > 10);
    await pausedTab.$eval("video", (video) => video.pause());
    await runMatchCommand("end");
    await tab.waitForFunction(() => window.states.filter((state) => state === "ended").length > 1);
    await runMatchCommand("start");
    await tab.waitForFunction(() => window.player.status.state === "watching", null, { timeout: 5000 });
    await tab.waitForFunction(() => document.querySelector("video").currentTime > 1 && !document.querySelector("video").ended);

    await pausedTab.waitForFunction(() => window.player.status.state === "watching");
    assert.ok(await pausedTab.$eval("video", (video) => video.paused), "the paused tab plays");
    await pausedTab.$eval("video", (video) => void video.play().catch(() => {}));
    await pausedTab.evaluate(() => window.player.addEventListener("playback", ({ detail }) => (window.playback = detail)));
    await pausedTab.waitForFunction(() => window.playback?.condition === "playing" && window.playback.delaySeconds < 4);
  });

  test("says only that the match has ended until the next one starts", async () => {
    await runMatchCommand("start");
    await openPlayingPage();
    const [notices, exit] = [new Set(), runMatchCommand("end")];
    await waitForText(page, "#notice", /^The match has ended/);
    await page.exposeFunction("recordNotice", (text) => void notices.add(text));
    await page.$eval("#notice", (notice) => new MutationObserver(() => window.recordNotice(notice.textContent)).observe(notice, { childList: true }));
    await waitUntil("the notice changes", () => notices.size > 0);
    assert.deepEqual([...notices], ["Nothing is playing: the last match has ended, and the next has not started."]);
    await exit;
  });

  test("remembers a revocation after the end of the match", async () => {
    await runMatchCommand("start");
    const tab = await openTab(browser, broadcast, { ticket: createTicket() });
    await waitUntil("frames are decoded", async () => (await getStatus(tab)).frameCount > 10);
    broadcast.runCommand("certify-splitter", "--root-key", "root.key", "--key", "stolen.key", "--output", "stolen.cert");
    broadcast.runCommand("revoke", "stolen.cert", "--root-key", "root.key", "--output", "stolen.revocation");
    broadcast.runCommand("publish-revocation", "stolen.revocation", "--config", "splitter.toml");
    await sleep(1000);
    // The next viewer of the tab must not hear the revocation again, so the honest splitters stop first.
    void runMatchCommand("end");
    while (!(await broadcast.getSplitterStatus(0)).group.match.has_ended) await sleep(50);
    await tab.waitForFunction(() => {
      const count = window.player.status.verified_chunk_count;
      return count === window.chunkCount || void (window.chunkCount = count);
    }, null, { polling: 600 });
    const [first, second] = broadcast.splitters;
    await Promise.all([second, first].map(({ process }) => process.kill("SIGKILL") && once(process, "exit")));

    const config = readFileSync(join(broadcast.directory, "splitter.toml"), "utf8")
      .replace(/"splitter\.(key|cert)"/g, '"stolen.$1"')
      .replace(/^url = .*/m, 'url = "sqlite://stolen.db"')
      .replace(/^main = .*/m, `main = ["${first.listen}"]`)
      .replace('# spool_directory = "spool"', 'spool_directory = "stolen-spool"');
    writeFileSync(join(broadcast.directory, "stolen.toml"), config);
    const options = ["--listen", first.listen, "--admin", first.admin, "--input", `udp://${first.input}`];
    broadcast.spawnCommand("stolen", "splitter", "--config", "stolen.toml", ...options);
    await waitUntil("the match has ended", async () => (await getStatus(tab)).state === "ended");
    // A page without the revocation shows that this splitter admits viewers.
    await openPlayingPage();
    await waitUntil("the tab waits for the next match", async () => (await getStatus(tab)).state !== "ended");
    await sleep(2000);
    assert.equal((await getStatus(tab)).state, "connecting");
    assert.equal(await countViewers(), 1);
  });
});
