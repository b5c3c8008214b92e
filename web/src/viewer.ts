// The page's side of one viewer: its worker, its WebRTC connections and its status.

import { checkRenditionName } from "../generated/client.js";
import type { Viewer, ViewerOptions, ViewerStatus } from "../package/proofcast.js";
import { exposeChannel } from "./channel.js";
import type { MediaMessage, Output, PageMessage, WorkerMessage } from "./messages.js";
import { isMetered } from "./metering.js";
import { PeerConnection, supportsPeers } from "./peer-connection.js";
import { releaseWorker, startWorker } from "./worker-pool.js";

const MAX_UPLOAD_KBPS = 1e9;
// The limit of the protocol.
const MAX_TICKET_SIZE = 8192;
// A browser closes an unused connection after about this long.
const PRECONNECT_DURATION_MS = 10_000;

export interface StartedWorker {
  worker: Worker;
  status: ViewerStatus;
  usesPeers: boolean;
}

/** Rejects invalid `options`. */
export async function startViewer(options: ViewerOptions): Promise<StartedWorker> {
  const { link, ticket, maxUploadKbps, maxRendition, usePeers = !isMetered() } = options;
  if (typeof link !== "string") throw new TypeError("link must be a string");
  checkTicket(ticket ?? "");
  if (typeof usePeers !== "boolean") throw new TypeError("usePeers must be true or false");
  if (maxUploadKbps !== undefined && !(typeof maxUploadKbps === "number" && maxUploadKbps >= 0 && maxUploadKbps <= MAX_UPLOAD_KBPS)) {
    throw new RangeError(`maxUploadKbps is ${maxUploadKbps}, expected 0 to ${MAX_UPLOAD_KBPS}`);
  }
  if (typeof (maxRendition ?? "") !== "string") throw new TypeError("maxRendition must be a string");
  const usesPeers = usePeers && supportsPeers();
  preconnectToCache(link);
  const [worker, status] = await startWorker({ link, ticket: ticket?.trim(), maxUploadKbps, maxRendition, usePeers: usesPeers });
  return { worker, status, usesPeers };
}

/** The first picture comes from the cache, so its handshakes run while the module loads. The module then validates the link. */
function preconnectToCache(link: string): void {
  const href = /#cdn=(https?:\S+)/.exec(link)?.[1];
  if (!href) return;
  const element = document.head.appendChild(Object.assign(document.createElement("link"), { rel: "preconnect", crossOrigin: "anonymous", href }));
  setTimeout(() => element.remove(), PRECONNECT_DURATION_MS);
}

function checkTicket(ticket: unknown): void {
  if (typeof ticket !== "string") throw new TypeError("ticket must be a string");
  const { size } = new Blob([ticket]);
  if (size > MAX_TICKET_SIZE) throw new RangeError(`the ticket has ${size} bytes, expected at most ${MAX_TICKET_SIZE}`);
}

export abstract class BrowserViewer extends EventTarget implements Viewer {
  readonly usesPeers: boolean;
  status: ViewerStatus;
  #worker: Worker;
  #connections = new Map<number, PeerConnection>();
  #outputId = 0;
  /** Aborted by `destroy`, after which the worker may belong to another viewer. */
  #abortController = new AbortController();

  constructor({ worker, status, usesPeers }: StartedWorker) {
    super();
    this.usesPeers = usesPeers;
    this.status = status;
    this.#worker = worker;
    worker.onmessage = ({ data }: MessageEvent<WorkerMessage>) => this.#handleMessage(data);
    // Without a leave, the splitter counts a closed or reloaded page as a viewer until its timeout.
    const { signal } = this.#abortController;
    window.addEventListener("pagehide", () => this.#postToWorker({ kind: "leave" }), { signal });
    window.addEventListener("pageshow", () => this.#postToWorker({ kind: "rejoin" }), { signal });
  }

  setTicket(ticket: string): void {
    checkTicket(ticket);
    this.#postToWorker({ kind: "ticket", ticket: ticket.trim() });
  }

  setMaxRendition(name: string | null): void {
    if (typeof (name ?? "") !== "string") throw new TypeError("maxRendition must be a string or null");
    if (typeof name === "string") checkRenditionName(name);
    this.#postToWorker({ kind: "max-rendition", name: name ?? undefined });
  }

  destroy(): void {
    if (this.#abortController.signal.aborted) return;
    this.#abortController.abort();
    releaseWorker(this.#worker);
    this.releaseOutput();
    for (const connection of this.#connections.values()) connection.close();
    this.#connections.clear();
  }

  /** Replaces the output. With `null` no media arrives. The end of a match also closes it. */
  protected setOutput(output: Omit<Output, "id"> | null): void {
    const id = ++this.#outputId;
    this.#postToWorker({ kind: "output", output: output && { ...output, id } });
  }

  protected abstract handleMedia(message: MediaMessage): void;

  /** It is called with every status, before its event. */
  protected abstract setMatchEnded(hasMatchEnded: boolean): void;

  /** It is called once, by `destroy`. */
  protected abstract releaseOutput(): void;

  #postToWorker(message: PageMessage, transfer: Transferable[] = []): void {
    if (!this.#abortController.signal.aborted) this.#worker.postMessage(message, transfer);
  }

  #handleMessage(message: WorkerMessage): void {
    switch (message.kind) {
      case "status":
        this.status = message.status;
        this.setMatchEnded(message.status.state === "ended");
        return void this.dispatchEvent(new CustomEvent("status", { detail: message.status }));
      case "packets":
        if (message.outputId === this.#outputId) this.handleMedia(message);
        return;
      case "open-channel":
        return this.#openChannel(message.channelId, message.isOfferer, message.stunServers);
      case "close-channel":
        this.#connections.get(message.channelId)?.close();
        this.#connections.delete(message.channelId);
        return;
      case "signalling":
        return this.#connections.get(message.channelId)?.handleSignalling(message.text);
    }
  }

  #openChannel(channelId: number, isOfferer: boolean, stunServers: string[]): void {
    const iceServers = stunServers.map((server) => ({ urls: `stun:${server}` }));
    const sendSignalling = (text: string) => this.#postToWorker({ kind: "signalling", channelId, text });
    const connection = new PeerConnection({ iceServers }, isOfferer, sendSignalling);
    this.#connections.set(channelId, connection);
    try {
      this.#postToWorker({ kind: "channel", channelId, channel: connection.channel }, [connection.channel]);
    } catch {
      // The browser cannot transfer a data channel.
      const port = exposeChannel(connection.channel);
      this.#postToWorker({ kind: "channel", channelId, channel: port }, [port]);
    }
  }
}
