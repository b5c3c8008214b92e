/** The Network Information API. Only Chromium has it, and reports `type` only on Android and ChromeOS. */
interface NetworkInformation extends EventTarget {
  saveData?: boolean;
  type?: string;
}

/** A bundler may also import the package on a server, which has no `navigator`. */
const connection = (globalThis.navigator as { connection?: NetworkInformation } | undefined)?.connection;

/** Returns whether the viewer may pay for its traffic, as far as the browser tells. */
export function isMetered(): boolean {
  return connection?.saveData === true || connection?.type === "cellular";
}

/** Calls `onMetered` whenever the connection becomes metered. */
export function watchMetering(onMetered: () => void): void {
  let wasMetered = isMetered();
  connection?.addEventListener("change", () => {
    if (isMetered() && !wasMetered) onMetered();
    wasMetered = isMetered();
  });
}
