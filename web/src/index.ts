// The package's interface, which package/proofcast.d.ts declares and documents.

import { LivePlayer } from "../../crates/proofcast-node/assets/player/player.js";
import { normalizeLanguage } from "../../crates/proofcast-node/assets/player/tracks.js";
import { Remuxer } from "../generated/client.js";
import type { AttachOptions, AudioPreference, Cue, Playback, Player } from "../package/proofcast.js";
import type { MediaMessage } from "./messages.js";
import { BrowserViewer, type StartedWorker, startViewer } from "./viewer.js";

export { createHlsSource } from "./hls-source.js";

let attachCount = 0;
/** The player of each element, with the index of its `attach` call. */
const owners = new WeakMap<HTMLVideoElement, { attachIndex: number; player: Player }>();

export async function attach(video: HTMLVideoElement, options: AttachOptions): Promise<Player> {
  const { autoplay = true, audio = {} } = options;
  if (!(video instanceof HTMLVideoElement)) throw new TypeError("video must be a video element");
  if (typeof autoplay !== "boolean") throw new TypeError("autoplay must be true or false");
  checkAudioPreference(audio);
  const attachIndex = attachCount++;
  const player = new BrowserPlayer(video, await startViewer(options));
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

class BrowserPlayer extends BrowserViewer implements Player {
  #player: LivePlayer;
  #output: { controller: ReadableStreamDefaultController<Uint8Array>; remuxer: Remuxer } | null = null;

  constructor(video: HTMLVideoElement, startedWorker: StartedWorker) {
    super(startedWorker);
    this.#player = new LivePlayer(video, (signal: AbortSignal, skipsBuffer: boolean) => Promise.resolve(this.#openOutput(signal, skipsBuffer)));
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

  returnToLive(): void {
    this.#player.returnToLive();
  }

  protected handleMedia({ packets, boundary }: MediaMessage): void {
    this.#output?.controller.enqueue(this.#output.remuxer.push(packets, boundary));
  }

  protected setMatchEnded(hasMatchEnded: boolean): void {
    if (hasMatchEnded) this.#takeOutput()?.close();
    this.#player.setMatchEnded(hasMatchEnded);
  }

  protected releaseOutput(): void {
    this.#player.destroy();
  }

  /** The player aborts each stream before it opens the next. */
  #openOutput(signal: AbortSignal, skipsBuffer: boolean): ReadableStream<Uint8Array> {
    this.setOutput({ skipsBuffer });
    signal.addEventListener("abort", () => {
      this.#takeOutput()?.error(signal.reason);
      this.setOutput(null);
    });
    return new ReadableStream({ start: (controller) => (this.#output = { controller: controller as ReadableStreamDefaultController, remuxer: new Remuxer() }) });
  }

  #takeOutput(): ReadableStreamDefaultController | undefined {
    const output = this.#output;
    this.#output = null;
    output?.remuxer.free();
    return output?.controller;
  }
}
