// A team of real Chromium tabs whose whole group is lost.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Broadcast, createClip, waitUntil } from "./broadcast.js";
import { getStatus, launchBrowser, openTab } from "./tab.js";

// The smallest team in which viewers relay.
const TAB_COUNT = 8;

/** Each of its two splitters is a group of its own. */
class TwoGroupBroadcast extends Broadcast {
  runCommand(command, ...parameters) {
    const output = super.runCommand(command, ...parameters);
    if (command === "init") {
      const [path, [main, other]] = [join(this.directory, "splitter.toml"), this.splitters.map(({ listen }) => listen)];
      writeFileSync(path, readFileSync(path, "utf8").replace(/^main = .*/m, `main = ["${main}"]\nother = ["${other}"]`));
    }
    return output;
  }
}

test("a team of tabs moves to another group with its data channels, and misses nothing", async (context) => {
  const [broadcast, browser, tabs] = [new TwoGroupBroadcast(), await launchBrowser(), []];
  context.after(async () => {
    await browser.close();
    await broadcast.stop();
  });
  await broadcast.start(createClip(broadcast.directory));
  const sendCommand = (name) => fetch(`http://${broadcast.splitters[0].admin}/api/${name}`, { method: "POST" });
  const waitForDrainState = (isDraining) =>
    waitUntil("the other group knows the state of the first", async () => {
      return (await broadcast.getSplitterStatus(1)).other_groups[0]?.is_draining === isDraining;
    });
  await sendCommand("drain");
  await waitForDrainState(true);
  while (tabs.length < TAB_COUNT) {
    tabs.push(await openTab(browser, broadcast));
    await tabs.at(-1).addStyleTag({ content: "video { display: none }" });
  }
  const listStatuses = () => Promise.all(tabs.map(getStatus));
  const isRelaying = (status) => status.path === "neighbors" && status.reachable_peer_count === TAB_COUNT - 1;
  await waitUntil("every tab reaches the others", async () => (await listStatuses()).every(isRelaying));
  await sendCommand("undrain");
  await waitForDrainState(false);

  const earlier = await listStatuses();
  broadcast.splitters[1].process.kill("SIGKILL");
  await waitUntil("every tab has played 6 s", async () => {
    const statuses = await listStatuses();
    for (const [index, status] of statuses.entries()) {
      assert.equal(status.reachable_peer_count, TAB_COUNT - 1);
      assert.equal(status.errored_second_count, earlier[index].errored_second_count);
    }
    return statuses.every((status, index) => status.error_free_second_count >= earlier[index].error_free_second_count + 6);
  });
  assert.equal((await broadcast.getSplitterStatus(0)).viewer_count, TAB_COUNT);
});
