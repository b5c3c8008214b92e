// The worker's entry. Its timers keep their rate in a hidden tab, where the page's fall to one a second.

import { initSync } from "../generated/client.js";
import type { ViewerOptions, ViewerStatus } from "../package/proofcast.js";
import type { Output, PageMessage, WorkerMessage } from "./messages.js";
import { ViewerHost } from "./viewer-host.js";

const STATUS_INTERVAL_MS = 500;
// The last status of a match is reported for this long, unless the next match starts sooner.
const END_STATUS_DURATION_MS = 10_000;

let options: ViewerOptions;
let host: ViewerHost | undefined;
/** The ticket with which `host` was created. */
let initialTicket: string | undefined;
/** What the previous viewers have learned of revoked keys. */
let revocations: Uint8Array = new Uint8Array();
let output: Output | null = null;
let endedMatch: { status: ViewerStatus; expiryMs: number } | undefined;
let timer: ReturnType<typeof setInterval> | undefined;

function postToPage(message: WorkerMessage, transfer: Transferable[] = []): void {
  self.postMessage(message, { transfer });
}

function stopViewer(): void {
  revocations = host?.client.exportRevocations() ?? revocations;
  host?.leaveBroadcast();
  host = undefined;
}

function replaceViewer(): ViewerHost {
  stopViewer();
  host = new ViewerHost(options, postToPage);
  host.client.importRevocations(revocations);
  host.setOutput(output);
  initialTicket = options.ticket;
  return host;
}

function startViewer(): ViewerStatus {
  const status = replaceViewer().getStatus();
  timer = setInterval(updateStatus, STATUS_INTERVAL_MS);
  return status;
}

/** Posts the status, and replaces a viewer that has stopped if another may be admitted. */
function updateStatus(): void {
  if (!host) return;
  if (options.ticket !== initialTicket && host.client.needsAnotherTicket()) replaceViewer();
  const status = host.getStatus();
  if (status.state === "ended") {
    endedMatch = { status, expiryMs: performance.now() + END_STATUS_DURATION_MS };
    // The page closes its output, and opens another for the next match.
    output = null;
    replaceViewer();
  } else if (endedMatch && (performance.now() > endedMatch.expiryMs || !["connecting", "stopped"].includes(status.state))) {
    endedMatch = undefined;
  }
  postToPage({ kind: "status", status: endedMatch?.status ?? status });
}

function handleMessage(message: PageMessage): void {
  switch (message.kind) {
    case "start":
      if (message.module) initSync({ module: message.module });
      [options, output] = [message.options, null];
      return postToPage({ kind: "started", status: startViewer() });
    case "ticket":
      host?.client.setTicket(message.ticket);
      options.ticket = message.ticket;
      // The same ticket may have become valid, or its account may have been pardoned.
      if (host?.client.needsAnotherTicket()) replaceViewer();
      return;
    case "max-rendition":
      options.maxRendition = message.name;
      return host?.client.setMaxRendition(message.name);
    case "channel":
      return host?.attachChannel(message.channelId, message.channel);
    case "signalling":
      return host?.client.sendSignalling(message.channelId, message.text);
    case "output":
      output = message.output;
      return host?.setOutput(output);
    case "leave":
      clearInterval(timer);
      endedMatch = undefined;
      return stopViewer();
    case "rejoin":
      if (!host) postToPage({ kind: "status", status: startViewer() });
  }
}

self.onmessage = ({ data }: MessageEvent<PageMessage>) => {
  try {
    handleMessage(data);
  } catch (error) {
    if (data.kind !== "start") throw error;
    postToPage({ kind: "failure", message: (error as Error).message });
  }
};
