// The package's interface, which package/proofcast.d.ts declares and documents.

import { LivePlayer } from "../../crates/proofcast-node/assets/player/player.js";
import { normalizeLanguage } from "../../crates/proofcast-node/assets/player/tracks.js";
import type { AttachOptions, AudioPreference, Cue, Playback, Player, ViewerStatus } from "../package/proofcast.js";
import { exposeChannel } from "./channel.js";
import type { PageMessage, WorkerMessage } from "./messages.js";
import { isMetered } from "./metering.js";
import { PeerConnection, supportsPeers } from "./peer-connection.js";
import { releaseWorker, startWorker } from "./worker-pool.js";

const MAX_UPLOAD_KBPS = 1e9;
// The limit of the protocol.
const MAX_TICKET_SIZE = 8192;

let attachCount = 0;
/** The player of each element, with the index of its `attach` call. */
const owners = new WeakMap<HTMLVideoElement, { attachIndex: number; player: Player }>();

export async function attach(video: HTMLVideoElement, options: AttachOptions): Promise<Player> {
  const { link, ticket, maxUploadKbps, usePeers = !isMetered(), autoplay = true, audio = {} } = options;
  if (!(video instanceof HTMLVideoElement)) throw new TypeError("video must be a video element");
  if (typeof link !== "string") throw new TypeError("link must be a string");
  checkTicket(ticket ?? "");
  if (typeof usePeers !== "boolean") throw new TypeError("usePeers must be true or false");
  if (typeof autoplay !== "boolean") throw new TypeError("autoplay must be true or false");
  checkAudioPreference(audio);
  if (maxUploadKbps !== undefined && !(typeof maxUploadKbps === "number" && maxUploadKbps >= 0 && maxUploadKbps <= MAX_UPLOAD_KBPS)) {
    throw new RangeError(`maxUploadKbps is ${maxUploadKbps}, expected 0 to ${MAX_UPLOAD_KBPS}`);
  }
  const usesPeers = usePeers && supportsPeers();
  const attachIndex = attachCount++;
  const [worker, status] = await startWorker({ link, ticket: ticket?.trim(), maxUploadKbps, usePeers: usesPeers });
  const player = new BrowserPlayer(video, worker, status, usesPeers);
  // Calls can resolve out of order. The latest call gets the element.
  const owner = owners.get(video);
  if (owner && owner.attachIndex > attachIndex) {
    player.destroy();
  } else {
    owner?.player.destroy();
    owners.set(video, { attachIndex, player });
    player.selectAudio(audio);
    player.startPlayback(autoplay);
  }
  return player;
}

function checkTicket(ticket: unknown): void {
  if (typeof ticket !== "string") throw new TypeError("ticket must be a string");
  const { size } = new Blob([ticket]);
  if (size > MAX_TICKET_SIZE) throw new RangeError(`the ticket has ${size} bytes, expected at most ${MAX_TICKET_SIZE}`);
}

function checkAudioPreference(audio: AudioPreference): void {
  if (typeof audio !== "object" || audio === null) throw new TypeError("audio must be an object");
  const { language, isDescription = false } = audio;
  if (typeof isDescription !== "boolean") throw new TypeError("audio.isDescription must be true or false");
  try {
    normalizeLanguage(language);
  } catch (cause) {
    throw new RangeError(`audio.language is ${language}, expected a language tag such as "en"`, { cause });
  }
}

class BrowserPlayer extends EventTarget implements Player {
  readonly usesPeers: boolean;
  status: ViewerStatus;
  #worker: Worker;
  #player: LivePlayer;
  #connections = new Map<number, PeerConnection>();
  #output: ReadableStreamDefaultController<Uint8Array> | null = null;
  #outputId = 0;
  /** Aborted by `destroy`, after which the worker may belong to another player. */
  #abortController = new AbortController();

  constructor(video: HTMLVideoElement, worker: Worker, status: ViewerStatus, usesPeers: boolean) {
    super();
    this.usesPeers = usesPeers;
    this.status = status;
    this.#worker = worker;
    worker.onmessage = ({ data }: MessageEvent<WorkerMessage>) => this.#handleMessage(data);
    this.#player = new LivePlayer(video, (signal: AbortSignal, skipsBuffer: boolean) => Promise.resolve(this.#openOutput(signal, skipsBuffer)));
    // Without a leave, the splitter counts a closed or reloaded page as a viewer until its timeout.
    const { signal } = this.#abortController;
    window.addEventListener("pagehide", () => this.#postToWorker({ kind: "leave" }), { signal });
    window.addEventListener("pageshow", () => this.#postToWorker({ kind: "rejoin" }), { signal });
  }

  get isPaused(): boolean {
    return this.#player.isPaused;
  }

  startPlayback(autoplay: boolean): void {
    this.#player.isPaused = !autoplay;
    this.#player.startPlayback(
      (detail: Playback) => this.dispatchEvent(new CustomEvent("playback", { detail })),
      (detail: Cue) => this.dispatchEvent(new CustomEvent("cue", { detail })),
    );
  }

  selectAudio(audio: AudioPreference): void {
    checkAudioPreference(audio);
    this.#player.selectAudio({ language: audio.language, isDescription: audio.isDescription });
  }

  setTicket(ticket: string): void {
    checkTicket(ticket);
    this.#postToWorker({ kind: "ticket", ticket: ticket.trim() });
  }

  returnToLive(): void {
    this.#player.returnToLive();
  }

  destroy(): void {
    if (this.#abortController.signal.aborted) return;
    this.#abortController.abort();
    releaseWorker(this.#worker);
    this.#player.destroy();
    for (const connection of this.#connections.values()) connection.close();
    this.#connections.clear();
  }

  #postToWorker(message: PageMessage, transfer: Transferable[] = []): void {
    if (!this.#abortController.signal.aborted) this.#worker.postMessage(message, transfer);
  }

  #openOutput(signal: AbortSignal, skipsBuffer: boolean): ReadableStream<Uint8Array> {
    const outputId = ++this.#outputId;
    this.#postToWorker({ kind: "output", outputId, skipsBuffer });
    signal.addEventListener("abort", () => {
      if (outputId !== this.#outputId) return;
      this.#output?.error(signal.reason);
      this.#output = null;
      this.#postToWorker({ kind: "output", outputId: null });
    });
    return new ReadableStream({ start: (controller) => (this.#output = controller as ReadableStreamDefaultController) });
  }

  #handleMessage(message: WorkerMessage): void {
    switch (message.kind) {
      case "status":
        return this.#handleStatus(message.status);
      case "records":
        if (message.outputId === this.#outputId) this.#output?.enqueue(message.records);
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

  #handleStatus(status: ViewerStatus): void {
    this.status = status;
    if (status.state === "ended") {
      this.#output?.close();
      this.#output = null;
    }
    this.#player.setMatchEnded(status.state === "ended");
    this.dispatchEvent(new CustomEvent("status", { detail: status }));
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
