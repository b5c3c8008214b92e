export as namespace Proofcast;

export interface ViewerOptions {
  /** The output of `proofcast link` for a stream with `[browsers]`. */
  link: string;
  /** The JSON Web Token from the broadcaster's login, if the stream needs one. */
  ticket?: string;
  /** Caps the upload, in kilobits per second. With 0 the viewer only receives from its neighbors. */
  maxUploadKbps?: number;
  /** The name of the highest rendition to play. Below it, the viewer chooses by its connection. */
  maxRendition?: string;
  /** With `false` the viewer uploads nothing and shows its address to no other viewer. The default is `true`, except on a metered connection. */
  usePeers?: boolean;
}

export interface AttachOptions extends ViewerOptions {
  /** With `false` the player starts paused. The default is `true`. */
  autoplay?: boolean;
  audio?: AudioPreference;
}

/** The nearest track plays. The default is the first that is not an audio description. */
export interface AudioPreference {
  /** A BCP 47 or ISO 639-2 tag, such as "de", "de-CH" or "ger". */
  language?: string | null;
  /** Whether to prefer an audio description. */
  isDescription?: boolean;
}

export interface AudioTrack {
  /** The shortest ISO 639 code, such as "de". */
  language: string | null;
  isDescription: boolean;
  isSelected: boolean;
}

export interface Cue {
  /** The element's `currentTime` at which the cue takes effect. */
  time: number;
  /** The SCTE-35 `splice_info_section`, with a correct CRC. */
  section: Uint8Array;
}

/** The fields of `/api/status` in `proofcast watch`. These are the most useful ones. */
export interface ViewerStatus {
  peer_id: string;
  state: "connecting" | "watching" | "waiting" | "reconnecting" | "stopped" | "ended";
  /** Why nothing plays, as text for the user. */
  problem: string | null;
  path: "neighbors" | "cache" | "direct" | "tls";
  epoch: number | null;
  rendition: string | null;
  /** Why `rendition` is not the last of `renditions`. */
  rendition_reason: "limit" | "unknown_limit" | "feed_stopped" | "switch_pending" | "downlink" | "delivery" | null;
  /** The current limit. */
  max_rendition: string | null;
  renditions: { name: string; bitrate_kbps: number }[];
  reachable_peer_count: number;
  error_free_second_count: number;
  errored_second_count: number;
  verified_chunk_count: number;
  skipped_chunk_count: number;
  forged_chunk_count: number;
  expelled_peer_count: number;
  peer_byte_count: number;
  cache_byte_count: number;
  splitter_byte_count: number;
  uploaded_byte_count: number;
}

export interface Playback {
  condition: "playing" | "paused" | "waiting" | "reconnecting" | "unplayable" | "ended";
  /** How far the picture is behind the newest media. */
  delaySeconds: number;
  codecs: string[];
  unsupportedCodecs: string[];
  /** Those that the browser can play. */
  audioTracks: AudioTrack[];
}

export interface PlayerEvents {
  /** Twice a second. */
  status: CustomEvent<ViewerStatus>;
  /** Several times a second. */
  playback: CustomEvent<Playback>;
  /** When an SCTE-35 cue arrives, which is usually seconds before its time. A cue can arrive more than once. */
  cue: CustomEvent<Cue>;
}

export interface Viewer extends EventTarget {
  /** Whether the viewer relays. It is `false` where the browser lacks WebRTC. */
  readonly usesPeers: boolean;
  readonly status: ViewerStatus;
  /** Replaces the ticket for every later join, and joins again if the last ticket was refused. */
  setTicket(ticket: string): void;
  /** Changes the option `maxRendition` from the next keyframe on. `null` removes the limit. */
  setMaxRendition(name: string | null): void;
  /** Leaves the broadcast and closes every connection. A player also releases its video element. */
  destroy(): void;
}

export interface Player extends Viewer {
  /** Whether the viewer has paused. Unlike the element's `paused`, it is not set during a reconnection. */
  readonly isPaused: boolean;
  selectAudio(preference: AudioPreference): void;
  returnToLive(): void;
  addEventListener<Type extends keyof PlayerEvents>(
    type: Type,
    listener: (event: PlayerEvents[Type]) => void,
    options?: boolean | AddEventListenerOptions,
  ): void;
  addEventListener(...parameters: Parameters<EventTarget["addEventListener"]>): void;
}

/** Starts a viewer, which replaces any earlier one on `video`. It rejects invalid option values, and retries through any later outage. */
export function attach(video: HTMLVideoElement, options: AttachOptions): Promise<Player>;

/** A class for the option `loader` of hls.js. */
export type HlsLoader = new (configuration: never) => object;

export interface HlsSource extends Viewer {
  /** For `loadSource`. Load it again for the next match, once `status.state` is no longer "ended". */
  readonly url: string;
  /** Returns a subclass of `BaseLoader` that serves this source, and leaves every other URL to its base. */
  createLoader<Base extends HlsLoader>(BaseLoader: Base): Base;
  addEventListener<Type extends "status">(type: Type, listener: (event: PlayerEvents[Type]) => void, options?: boolean | AddEventListenerOptions): void;
  addEventListener(...parameters: Parameters<EventTarget["addEventListener"]>): void;
}

/** Starts a viewer whose stream hls.js plays. It rejects invalid option values, and retries through any later outage. */
export function createHlsSource(options: ViewerOptions): Promise<HlsSource>;
