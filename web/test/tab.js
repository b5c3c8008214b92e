// Chromium tabs that embed the package as a broadcaster's page does.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, writeFileSync } from "node:fs";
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

const FIREFOX = process.env.FIREFOX ?? "firefox-esr";
const FIREFOX_PREFERENCES = {
  "browser.aboutwelcome.enabled": false,
  "browser.preonboarding.enabled": false,
  "datareporting.policy.dataSubmissionEnabled": false,
  "media.peerconnection.ice.loopback": true,
  "media.peerconnection.ice.obfuscate_host_addresses": false,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "network.dns.disabled": true,
  "network.manage-offline-status": false,
  "network.proxy.type": 0,
  "termsofuse.bypassNotification": true,
};

export function launchBrowser() {
  return chromium.launch({ executablePath: CHROMIUM, args: CHROMIUM_ARGUMENTS });
}

/** `build` is "web", or "hostile" for the attacker, whose ticket selects its behavior. `preparePage` runs in the page first. */
export async function openTab(browser, broadcast, options = {}, build = "web", preparePage = () => {}) {
  const page = await browser.newPage({ viewport: VIEWPORT });
  page.on("pageerror", (error) => console.error(error));
  await page.goto(broadcast.siteUrl);
  await page.evaluate(preparePage);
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
 * Returns the URL of a page that runs `script` and reports to the site, and a function that gives its latest status.
 * That includes `isHidden`, the `playback` and any fields that `script` adds to `window.fields`.
 */
function createReportingPage(broadcast, name, script = "") {
  const page = `<video muted width=320></video><script>window.fields = {}; ${script}</script><script src="/web/proofcast.js"></script><script type="module">
    const video = document.querySelector("video");
    const player = await Proofcast.attach(video, { link: ${JSON.stringify(broadcast.link)} });
    const getFields = () => ({ isHidden: document.hidden, frameCount: video.getVideoPlaybackQuality().totalVideoFrames, ...window.fields });
    const report = ({ detail }) => fetch("/?" + new URLSearchParams({ ${name}: JSON.stringify({ ...detail, ...getFields() }) }));
    player.addEventListener("status", report);
    player.addEventListener("playback", ({ detail }) => (window.fields.playback = detail));
    window.onAttached?.();
  </script>`;
  writeFileSync(join(broadcast.directory, `${name}.html`), page);
  broadcast.siteDirectories.files = broadcast.directory;
  let status = {};
  broadcast.on("request", (url) => (status = JSON.parse(url.searchParams.get(name)) ?? status));
  return [`${broadcast.siteUrl}/files/${name}.html`, () => status];
}

/** Playwright drives only its own build of Firefox. Returns the process, and a function that gives the tab's latest status. */
export function openFirefoxTab(broadcast, script) {
  const [url, getFirefoxStatus] = createReportingPage(broadcast, "firefox", script);
  const profileDirectory = mkdtempSync(join(broadcast.directory, "firefox-"));
  const preferences = Object.entries(FIREFOX_PREFERENCES).map(([name, value]) => `user_pref("${name}", ${value});`);
  writeFileSync(join(profileDirectory, "user.js"), preferences.join("\n"));
  return [broadcast.spawnProgram(FIREFOX, ["--headless", "--no-remote", "--profile", profileDirectory, url], "ignore"), getFirefoxStatus];
}

/** Opens WebKitGTK on a virtual display. Returns a function that closes both, and one that gives the tab's latest status. */
export async function openWebKitTab(broadcast, name, script) {
  const [url, getWebKitStatus] = createReportingPage(broadcast, name, script);
  const server = broadcast.spawnProgram("Xvfb", ["-displayfd", "1", "-screen", "0", "640x480x24"], ["ignore", "pipe", "ignore"]);
  const [displayNumber] = await once(server.stdout, "data");
  const program = execFileSync("sh", ["-c", "ls /usr/lib/*/webkit2gtk-4.*/MiniBrowser | head -n 1"], { encoding: "utf8" }).trim();
  const variables = [`DISPLAY=:${parseInt(displayNumber)}`, `HOME=${mkdtempSync(join(broadcast.directory, "webkit-"))}`, "NO_AT_BRIDGE=1"];
  const browser = broadcast.spawnProgram("env", [...variables, program, "--autoplay-policy=allow", "--features=+ManagedMediaSource", url], "ignore");
  const close = () => Promise.all([browser, server].map((child) => child.kill() && once(child, "exit")));
  return [close, getWebKitStatus];
}

/** Opens a tab behind another one, and returns a function that gives its latest status. Playwright would keep it visible. */
export function openHiddenTab(broadcast) {
  const [url, getHiddenStatus] = createReportingPage(broadcast, "hidden", 'window.onAttached = () => window.open("about:blank");');
  const options = "--headless --no-first-run --disable-background-networking --disable-component-update --disable-sync --disable-popup-blocking --user-data-dir=profile";
  const rootOptions = process.getuid() === 0 ? ["--no-sandbox"] : [];
  // Without a debugging pipe, a headless browser exits once its page has loaded.
  const parameters = [...CHROMIUM_ARGUMENTS, ...options.split(" "), ...rootOptions, "--remote-debugging-pipe"];
  broadcast.spawnProgram(CHROMIUM, [...parameters, url], ["ignore", "ignore", "ignore", "pipe", "pipe"]);
  return getHiddenStatus;
}

/** Waits until the text of the element at `selector` matches `pattern`. */
export async function waitForText(page, selector, pattern) {
  await page.locator(selector, { hasText: pattern }).waitFor({ state: "attached", timeout: 60_000 }).catch(async () => {
    throw new Error(`${selector} shows "${await page.textContent(selector)}", expected ${pattern}`);
  });
}
