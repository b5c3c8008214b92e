// The worker's entry. Its timers keep their rate in a hidden tab, where the page's fall to one a second.

import { initSync } from "../generated/client.js";
import type { AttachOptions } from "../package/proofcast.js";
import type { PageMessage, WorkerMessage } from "./messages.js";
import { ViewerHost } from "./viewer-host.js";

const STATUS_INTERVAL_MS = 500;
// After the end of a match, the page plays its buffer before a new viewer waits for the next one.
const NEXT_MATCH_DELAY_MS = 10_000;
// Lets the WebSocket deliver the viewer's leave.
const CLOSE_DELAY_MS = 1000;

let options: AttachOptions;
let host: ViewerHost | undefined;
let timer: ReturnType<typeof setTimeout> | undefined;

function postToPage(message: WorkerMessage, transfer: Transferable[] = []): void {
  self.postMessage(message, { transfer });
}

function startViewer(): void {
  const viewer = (host = new ViewerHost(options, postToPage));
  const postStatus = () => {
    const status = viewer.getStatus();
    postToPage({ kind: "status", status });
    if (status.state === "ended") timer = setTimeout(startViewer, NEXT_MATCH_DELAY_MS);
    else if (status.state !== "stopped") timer = setTimeout(postStatus, STATUS_INTERVAL_MS);
  };
  postStatus();
}

function handleMessage(message: PageMessage): void {
  switch (message.kind) {
    case "start":
      initSync({ module: message.module });
      options = message.options;
      return startViewer();
    case "ticket":
      host?.client.setTicket(message.ticket);
      options.ticket = message.ticket;
      return;
    case "channel":
      return host?.attachChannel(message.channelId, message.channel);
    case "signalling":
      return host?.client.sendSignalling(message.channelId, message.text);
    case "output":
      return host?.setOutput(message.outputId);
    case "leave":
      clearTimeout(timer);
      setTimeout(() => self.close(), CLOSE_DELAY_MS);
      return host?.client.leave();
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
