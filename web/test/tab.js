// Chromium tabs that embed the package as a broadcaster's page does.

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";

import { chromium } from "playwright-core";

export const VIEWPORT = { width: 340, height: 200 };
const CHROMIUM = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const CHROMIUM_ARGUMENTS = [
  "--disable-gpu",
  "--disable-quic",
  // The first two let tabs reach each other without a network or multicast DNS. The others each save a process per window.
  "--allow-loopback-in-peer-connection",
  "--disable-features=WebRtcHideLocalIpsWithMdns,WebUIOmniboxPopup,WebUIOmniboxAimPopup",
];

export function launchBrowser() {
  return chromium.launch({ executablePath: CHROMIUM, args: CHROMIUM_ARGUMENTS });
}

/** `build` is "web", or "hostile" for the attacker, whose ticket selects its behavior. */
export async function openTab(browser, broadcast, options = {}, build = "web") {
  const page = await browser.newPage({ viewport: VIEWPORT });
  page.on("pageerror", (error) => console.error(error));
  await page.goto(broadcast.siteUrl);
  await page.addScriptTag({ url: `/${build}/proofcast.js` });
  const attachPlayer = async (options) => {
    window.player = await Proofcast.attach(document.querySelector("video"), options);
  };
  await page.evaluate(attachPlayer, { link: broadcast.link, ...options });
  return page;
}

/** Returns the viewer's status, with the count of decoded frames. */
export function getStatus(page) {
  return page.evaluate(() => ({
    ...window.player.status,
    frameCount: document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames,
  }));
}

/**
 * Opens a tab behind another one, and returns a function that gives its latest status and `isHidden`.
 * Playwright keeps its pages visible, so this browser runs without it, and the page reports to the site.
 */
export function openHiddenTab(broadcast) {
  const page = `<video muted></video><script src="/web/proofcast.js"></script><script type="module">
    const player = await Proofcast.attach(document.querySelector("video"), { link: ${JSON.stringify(broadcast.link)} });
    const report = ({ detail }) => fetch("/?" + new URLSearchParams({ status: JSON.stringify({ ...detail, isHidden: document.hidden }) }));
    player.addEventListener("status", report);
    window.open("about:blank");
  </script>`;
  writeFileSync(join(broadcast.directory, "hidden.html"), page);
  broadcast.siteDirectories.files = broadcast.directory;
  let status = {};
  broadcast.on("request", (url) => (status = JSON.parse(url.searchParams.get("status")) ?? status));
  const options = "--headless --no-first-run --disable-background-networking --disable-component-update --disable-sync --disable-popup-blocking --user-data-dir=profile";
  const rootOptions = process.getuid() === 0 ? ["--no-sandbox"] : [];
  // Without a debugging pipe, a headless browser exits once its page has loaded.
  const parameters = [...CHROMIUM_ARGUMENTS, ...options.split(" "), ...rootOptions, "--remote-debugging-pipe"];
  broadcast.spawnProgram(CHROMIUM, [...parameters, `${broadcast.siteUrl}/files/hidden.html`], ["ignore", "ignore", "ignore", "pipe", "pipe"]);
  return () => status;
}

/** Waits until the text of the element at `selector` matches `pattern`. */
export async function waitForText(page, selector, pattern) {
  await page.locator(selector, { hasText: pattern }).waitFor({ state: "attached", timeout: 60_000 }).catch(async () => {
    throw new Error(`${selector} shows "${await page.textContent(selector)}", expected ${pattern}`);
  });
}
