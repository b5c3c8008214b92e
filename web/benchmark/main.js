// Runs tabs of Proofcast and of p2p-media-loader at once on one feed. See docs/performance.md.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Broadcast } from "../test/broadcast.js";
import { getStatus, launchBrowser, openTab } from "../test/tab.js";
import { startAlternative } from "./alternative.js";
import { createClip, observeVideo, recordFrameTimes } from "./clip.js";

// One process of a browser handles all its sockets, and would be the bottleneck with more.
const TABS_PER_BROWSER = 4;
const JOIN_INTERVAL_MS = 700;
// The alternative needs several segments before it starts.
const LEAD_TIME_MS = 16_000;

const defineOption = (value) => ({ type: "string", default: value });
const { values } = parseArgs({ options: { tabs: defineOption("32"), hostile: defineOption("8"), seconds: defineOption("90") } });
const [tabCount, hostileCount, seconds] = [values.tabs, values.hostile, values.seconds].map(Number);

/** The tabs of one system, in browsers of their own. */
class Audience {
  browsers = [];
  tabs = [];

  async addTab(openPage) {
    if (this.tabs.length % TABS_PER_BROWSER === 0) this.browsers.push(await launchBrowser());
    const newPage = async (options) => {
      const page = await this.browsers.at(-1).newPage(options);
      await page.addInitScript(observeVideo);
      return page;
    };
    this.tabs.push(await openPage({ newPage }));
  }

  async getCpuSeconds() {
    const readProcesses = async (browser) => (await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo")).processInfo;
    return sumValues((await Promise.all(this.browsers.map(readProcesses))).flat().map(({ cpuTime }) => cpuTime));
  }

  evaluateAll(expression) {
    return Promise.all(this.tabs.map((tab) => tab.evaluate(expression)));
  }
}

function sumValues(numbers) {
  return numbers.reduce((sum, number) => sum + number, 0);
}

function describeQuantiles(numbers) {
  numbers.sort((first, second) => first - second);
  const getQuantile = (share) => Math.round(numbers[Math.ceil(share * numbers.length) - 1]);
  return { p50: getQuantile(0.5), p95: getQuantile(0.95), max: getQuantile(1) };
}

const broadcast = new Broadcast();
const [honest, hostile, alternative] = [new Audience(), new Audience(), new Audience()];
try {
  const clipPath = join(broadcast.directory, "clip.ts");
  createClip(clipPath, seconds + 60 + 2 * tabCount);
  const frameTimesMs = recordFrameTimes(broadcast);
  let feedSize = 0;
  broadcast.on("packets", (bytes) => (feedSize += bytes.length));
  const openAlternativeTab = await startAlternative(broadcast);
  await broadcast.start(clipPath, { hasCache: true });
  await sleep(LEAD_TIME_MS);
  for (let index = 0; index < tabCount; index++) {
    const joins = [honest.addTab((browser) => openTab(browser, broadcast)), alternative.addTab(openAlternativeTab)];
    if (hostile.tabs.length < (index * hostileCount) / (tabCount - 1)) {
      joins.push(hostile.addTab((browser) => openTab(browser, broadcast, { ticket: "withhold" }, "hostile")));
    }
    await Promise.all([...joins, sleep(JOIN_INTERVAL_MS)]);
  }

  const takeSnapshot = async () => {
    const statuses = await Promise.all(honest.tabs.map(getStatus));
    const sumField = (name) => sumValues(statuses.map((status) => status[name]));
    return {
      timeMs: Date.now(),
      feedSize,
      errorFreeSeconds: sumField("error_free_second_count"),
      erroredSeconds: sumField("errored_second_count"),
      uploadSize: sumField("uploaded_byte_count"),
      originSize: sumField("splitter_byte_count") + sumField("cache_byte_count"),
      alternativeOriginSize: sumValues(await alternative.evaluateAll("byteCounts.http")),
      cpuSeconds: await honest.getCpuSeconds(),
      alternativeCpuSeconds: await alternative.getCpuSeconds(),
    };
  };
  const first = await takeSnapshot();
  // One attacker after the other comes back as a forger, and after its expulsion withholds under a new key.
  const attack = Promise.all(
    hostile.tabs.map(async (tab, index) => {
      const restartPlayer = async (options) => {
        window.player.destroy();
        window.player = await Proofcast.attach(document.querySelector("video"), options);
      };
      await sleep((index * seconds * 800) / hostileCount);
      await tab.evaluate(restartPlayer, { link: broadcast.link, ticket: "forge" });
      await tab.waitForFunction("player.status.state === 'stopped'");
      await tab.evaluate(restartPlayer, { link: broadcast.link, ticket: "withhold" });
    }),
  ).catch((error) => console.error(error));
  await sleep(seconds * 1000);
  const last = await takeSnapshot();
  await attack;

  const getGrowth = (name) => last[name] - first[name];
  const audienceSize = getGrowth("feedSize") * tabCount;
  const describeAudience = async (audience, originSize, cpuSeconds) => {
    const samples = (await audience.evaluateAll("frameSamples")).map((tabSamples) =>
      tabSamples.filter(({ timeMs }) => timeMs >= first.timeMs && timeMs <= last.timeMs),
    );
    return {
      encoderToScreenMs: describeQuantiles(samples.flat().map(({ number, timeMs }) => timeMs - frameTimesMs[number])),
      firstPictureMs: describeQuantiles(await audience.evaluateAll("window.firstPictureMs ?? 1e9")),
      frozenSampleCount: samples.flatMap((list) => list.filter(({ number }, index) => number === list[index - 1]?.number)).length,
      sampleCount: samples.flat().length,
      offload: 1 - originSize / audienceSize,
      coresPerTab: cpuSeconds / (getGrowth("timeMs") / 1000) / tabCount,
    };
  };
  const proofcast = {
    ...(await describeAudience(honest, getGrowth("originSize"), getGrowth("cpuSeconds"))),
    errorFreeSeconds: getGrowth("errorFreeSeconds"),
    erroredSeconds: getGrowth("erroredSeconds"),
    uploadRatio: getGrowth("uploadSize") / audienceSize,
    banCount: JSON.parse(broadcast.runCommand("bans", "list", "--config", "splitter.toml", "--json")).length,
    stoppedHonestTabCount: (await honest.evaluateAll("player.status.state")).filter((state) => state === "stopped").length,
  };
  const p2pMediaLoader = await describeAudience(alternative, getGrowth("alternativeOriginSize"), getGrowth("alternativeCpuSeconds"));
  console.log(JSON.stringify({ proofcast, p2pMediaLoader }, null, 2));
} finally {
  await Promise.all([honest, hostile, alternative].flatMap(({ browsers }) => browsers.map((browser) => browser.close())));
  await broadcast.stop();
}
// The tracker keeps its timers.
process.exit();
