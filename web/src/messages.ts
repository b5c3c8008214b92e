// What the page and its worker tell each other.

import type { ViewerOptions, ViewerStatus } from "../package/proofcast.js";

export interface Output {
  id: number;
  /** Whether it begins at the next start point, instead of the latest. */
  skipsBuffer: boolean;
}

export interface MediaMessage {
  kind: "packets";
  outputId: number;
  packets: Uint8Array;
  /** Whether a gap or a switch of renditions precedes the packets. Only the Rust code reads it. */
  boundary: number;
}

export type PageMessage =
  /** A worker that has left can be started again, without the module. */
  | { kind: "start"; module?: WebAssembly.Module; options: ViewerOptions }
  | { kind: "ticket"; ticket: string }
  | { kind: "max-rendition"; name: string | undefined }
  | { kind: "channel"; channelId: number; channel: RTCDataChannel | MessagePort }
  | { kind: "signalling"; channelId: number; text: string }
  /** Replaces the output. With `null` the worker sends no packets. */
  | { kind: "output"; output: Output | null }
  | { kind: "leave" }
  /** After "leave", starts a viewer with the previous options. */
  | { kind: "rejoin" };

export type WorkerMessage =
  /** Answers "start", like "failure". Earlier messages are of the previous viewer. */
  | { kind: "started"; status: ViewerStatus }
  | { kind: "failure"; message: string }
  | { kind: "status"; status: ViewerStatus }
  | MediaMessage
  | { kind: "open-channel"; channelId: number; isOfferer: boolean; stunServers: string[] }
  | { kind: "close-channel"; channelId: number }
  | { kind: "signalling"; channelId: number; text: string };
