// Runs one wasm viewer in the worker, and does its I/O. The methods that it calls are declared in
// crates/proofcast-web/src/host.rs, and must not call it back.

import { createTimeoutSignal } from "../../crates/proofcast-node/assets/player/timeout.js";
import { Client } from "../generated/client.js";
import type { ViewerOptions, ViewerStatus } from "../package/proofcast.js";
import { type Channel, connectChannel } from "./channel.js";
import { GatewaySocket } from "./gateway-socket.js";
import type { Output, WorkerMessage } from "./messages.js";

const FETCH_TIMEOUT_MS = 5000;
const TIMER_RESOLUTION_MS = 1;
// Eight datagrams of the largest size.
const MAX_MESSAGE_SIZE = 12_000;

export class ViewerHost {
  readonly client: Client;
  #postMessage: (message: WorkerMessage, transfer?: Transferable[]) => void;
  #gateway: GatewaySocket;
  #stunServers: string[];
  /** `null` until the page has sent the channel. */
  #channels = new Map<number, Channel | null>();
  #output: Output | null = null;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #deadlineMs = Infinity;

  constructor(options: ViewerOptions, postMessage: (message: WorkerMessage, transfer?: Transferable[]) => void) {
    const seed = crypto.getRandomValues(new Uint8Array(64));
    this.client = new Client(this, options.link, seed, options.usePeers ?? true, options.maxUploadKbps, options.ticket, options.maxRendition);
    this.#postMessage = postMessage;
    this.#stunServers = this.client.listStunServers();
    this.#gateway = new GatewaySocket(this.client, () => this.#advanceProtocol());
    this.#advanceProtocol();
  }

  getStatus(): ViewerStatus {
    return JSON.parse(this.client.getStatus()) as ViewerStatus;
  }

  setOutput(output: Output | null): void {
    this.#output = output;
    this.client.resetOutput(output !== null, output?.skipsBuffer ?? false);
  }

  /** Tells the splitter, and closes every connection. No message to the page follows. */
  leaveBroadcast(): void {
    this.setOutput(null);
    this.client.leave();
    this.#advanceProtocol();
  }

  /** Received datagrams are answered on the next timer, so that the replies share messages. */
  attachChannel(channelId: number, endpoint: RTCDataChannel | MessagePort): void {
    if (!this.#channels.has(channelId)) return;
    const handleMessage = (data: unknown) => {
      const hasValidForm = data instanceof ArrayBuffer && data.byteLength <= MAX_MESSAGE_SIZE;
      if (!hasValidForm || !this.client.handleChannelMessage(channelId, new Uint8Array(data))) this.closeChannel(channelId);
    };
    this.#channels.set(channelId, connectChannel(endpoint, () => this.client.handleChannelOpened(channelId), handleMessage));
  }

  sendToGateway(bytes: Uint8Array<ArrayBuffer>): void {
    this.#gateway.sendMessage(bytes);
  }

  openChannel(channelId: number, isOfferer: boolean): void {
    this.#channels.set(channelId, null);
    this.#postMessage({ kind: "open-channel", channelId, isOfferer, stunServers: this.#stunServers });
  }

  closeChannel(channelId: number): void {
    this.#channels.get(channelId)?.disconnect();
    this.#channels.delete(channelId);
    this.#postMessage({ kind: "close-channel", channelId });
  }

  sendOnChannel(channelId: number, bytes: Uint8Array<ArrayBuffer>): void {
    this.#channels.get(channelId)?.send(bytes);
  }

  handleSignalling(channelId: number, text: string): void {
    this.#postMessage({ kind: "signalling", channelId, text });
  }

  startFetch(requestId: bigint, url: string, range: string | undefined): void {
    const fetchBody = async () => {
      const headers: HeadersInit = range ? { range } : {};
      const signal = createTimeoutSignal(FETCH_TIMEOUT_MS);
      // A browser makes concurrent requests for one cacheable URL wait for each other.
      const response = await fetch(url, { headers, signal, credentials: "omit", redirect: "error", cache: "no-store" });
      return response.ok ? await readBody(response, Client.getMaxBodySize()) : undefined;
    };
    void fetchBody()
      .catch(() => undefined)
      .then((body) => {
        this.client.handleFetch(requestId, body);
        this.#advanceProtocol();
      });
  }

  playPackets(bytes: Uint8Array, boundary: number): void {
    const packets = bytes.slice();
    if (this.#output) this.#postMessage({ kind: "packets", outputId: this.#output.id, packets, boundary }, [packets.buffer]);
  }

  #advanceProtocol(): void {
    const delayMs = this.client.advanceProtocol();
    if (delayMs === undefined) {
      clearTimeout(this.#timer);
      this.#gateway.close();
      for (const channelId of this.#channels.keys()) this.closeChannel(channelId);
    } else {
      this.#armTimer(Math.ceil(delayMs));
      this.#gateway.maintainSocket();
    }
  }

  /** Keeps a timer that fires in time, because most messages leave the deadline as it is. */
  #armTimer(delayMs: number): void {
    const deadlineMs = performance.now() + delayMs;
    if (Math.abs(deadlineMs - this.#deadlineMs) < TIMER_RESOLUTION_MS) return;
    clearTimeout(this.#timer);
    this.#deadlineMs = deadlineMs;
    this.#timer = setTimeout(() => {
      this.#deadlineMs = Infinity;
      this.#advanceProtocol();
    }, delayMs);
  }
}

/** Rejects as soon as the decompressed body exceeds `maxSize`, because the cache is not trusted. */
async function readBody(response: Response, maxSize: number): Promise<Uint8Array> {
  let size = 0;
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform(bytes, controller) {
      if ((size += bytes.length) > maxSize) throw new RangeError(`the body exceeds ${maxSize} bytes`);
      controller.enqueue(bytes);
    },
  });
  return new Uint8Array(await new Response(response.body?.pipeThrough(limiter)).arrayBuffer());
}
