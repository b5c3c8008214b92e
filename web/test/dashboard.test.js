// The dashboard of a real splitter. Where a test needs exact figures, it edits the status in flight.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast, createClip } from "./broadcast.js";
import { VIEWPORT, launchBrowser, waitForText } from "./tab.js";

describe("the dashboard", () => {
  const broadcast = new Broadcast();
  let browser, page;

  const openDashboard = () => page.goto(`http://${broadcast.splitters[0].admin}/`);

  before(async () => {
    await broadcast.start(createClip(broadcast.directory));
    browser = await launchBrowser();
  });
  beforeEach(async () => (page = await browser.newPage({ viewport: VIEWPORT })));
  afterEach(() => page.close());
  after(async () => {
    await browser?.close();
    await broadcast.stop();
  });

  test("leaves its time as a standby out of the rates", async () => {
    const status = await broadcast.getSplitterStatus(0);
    let takeoverTimeMs = Infinity;
    await page.route("**/api/status", (route) => {
      const activeMs = Math.max(0, performance.now() - takeoverTimeMs);
      // 40 Mb/s
      status.group.counters.peer_byte_count = 5000 * activeMs;
      return route.fulfill({ json: { ...status, role: activeMs > 0 ? "active" : "standby" } });
    });
    await openDashboard();
    await waitForText(page, "#role", /standby/);
    await sleep(4000);
    const standbyText = await page.textContent("#offload p");
    takeoverTimeMs = performance.now();
    await sleep(4500);
    const rate = Number(/peers ([\d.]+)/.exec(await page.textContent("#offload p"))[1]);
    assert.ok(rate > 34 && rate < 46, `the rate is ${rate} Mb/s, expected 40`);
    assert.match(standbyText, /peers –/);
  });

  test("names the stream and the sealer, and expects no feed at an edge", async () => {
    const status = await broadcast.getSplitterStatus(0);
    const [{ state }] = status.group.splitters;
    const splitters = [{ address: "192.0.2.1:7000", state: { ...state, feed_idle_ms: null } }];
    const other_groups = [{ ...status.group, name: "east", splitters }];
    await page.route("**/api/status", (route) => route.fulfill({ json: { ...status, stream_name: "<b>final", other_groups } }));
    await openDashboard();
    await waitForText(page, "h1", /^Proofcast: <b>final$/);
    assert.match(await page.textContent("#splitters"), /192\.0\.2\.1:7000eastedgeactive–.*core, sealer/);
    assert.doesNotMatch(await page.textContent("#alerts"), /feed of 192/);
  });

  test("with 40 groups, lists the faulty ones first, merges their alerts, and charges a lost group its outage", async () => {
    const status = await broadcast.getSplitterStatus(0);
    const [{ state }] = status.group.splitters;
    // Each poll adds 100 viewer-seconds to every group. In east-7, 10 of them are errored seconds of the lost group.
    const createGroup = (name, pollCount) => {
      const [seconds, erroredSeconds] = [100 * pollCount, name === "east-7" ? 10 * pollCount : 0];
      const zeros = { peer_byte_count: 0, cache_byte_count: 0, sent_byte_count: 0, due_byte_count: 0 };
      const figures = { ...zeros, viewer_count: 100, viewer_second_count: seconds, errored_second_count: erroredSeconds, sent_byte_count: seconds, due_byte_count: 4 * seconds };
      return {
        ...status.group,
        name,
        viewer_count: 100,
        splitters: [{ address: `${name}:7000`, state }],
        counters: { ...status.group.counters, viewer_millisecond_count: 1000 * seconds, errored_viewer_second_count: erroredSeconds },
        breakdown: {
          renditions: { high: figures },
          regions: { east: figures },
          former_groups: { west: { ...zeros, viewer_second_count: 2 * erroredSeconds, errored_second_count: erroredSeconds } },
        },
      };
    };
    const stale_groups = [{ record_age_ms: 9000, last_status: createGroup("west", 0) }];
    const renditions = ["low", "high"].map((name) => ({ name, bitrate_kbps: 1000 }));
    let pollCount = 0;
    await page.route("**/api/status", (route) => {
      pollCount++;
      const other_groups = Array.from({ length: 38 }, (_, index) => createGroup(`east-${index + 1}`, pollCount));
      return route.fulfill({ json: { ...status, other_groups, stale_groups, renditions } });
    });
    await openDashboard();
    await waitForText(page, "#groups tr:first-child", /^west.*down.*50\.00%/);
    assert.match(await page.textContent("#groups tr:nth-child(8)"), /^east-7.*serving.*100\.00%/);
    assert.equal(await page.textContent("#group-states"), "1 down39 serving");
    assert.match(await page.textContent("#renditions tr:first-child"), /^high.*3,80099\.73%.*75\.0%$/);
    assert.match(await page.textContent("#regions"), /^east3,80099\.73%.*75\.0%$/);
    assert.deepEqual(await page.locator("#alerts li").allTextContents(), [
      "Group west: no splitter has reported for 9 s.",
      "Groups east-1, east-2, east-3, east-4, east-5, east-6 and 32 more: no standby is ready to take over.",
    ]);
  });

  test("shows an outage of the store", async () => {
    const status = await broadcast.getSplitterStatus(0);
    let changes = {};
    await page.route("**/api/status", (route) => route.fulfill({ json: { ...status, ...changes } }));
    await openDashboard();
    await waitForText(page, "#role", /^active$/);
    assert.doesNotMatch(await page.textContent("#alerts"), /store/);
    changes = { store_error: "the store is full" };
    await waitForText(page, "#alerts", /the store is full/);
    changes = { store_idle_ms: 12_000 };
    await waitForText(page, "#alerts", /has not read the store for 12 s/);
  });

  test("names a rejected token", async () => {
    await page.route("**/api/status", (route) => route.fulfill({ status: 401 }));
    await openDashboard();
    await waitForText(page, "#alerts", /stale/);
    assert.match(await page.textContent("#alerts"), /token is missing or wrong/);
    assert.equal(await page.textContent("#role"), "unauthorized");
  });

  test("stops calling a frozen splitter active within 3 s", async () => {
    await openDashboard();
    await waitForText(page, "#role", /^active$/);
    broadcast.splitters[0].process.kill("SIGSTOP");
    await page.waitForFunction((deadlineMs) => Date.now() > deadlineMs, Date.now() + 3000);
    assert.equal(await page.textContent("#role"), "unknown");
    broadcast.splitters[0].process.kill("SIGCONT");
    await waitForText(page, "#role", /active|standby/);
  });
});
