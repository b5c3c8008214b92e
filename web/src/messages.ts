// What the page and its worker tell each other.

import type { AttachOptions, ViewerStatus } from "../package/proofcast.js";

export type PageMessage =
  /** A worker that has left can be started again, without the module. */
  | { kind: "start"; module?: WebAssembly.Module; options: AttachOptions }
  | { kind: "ticket"; ticket: string }
  | { kind: "channel"; channelId: number; channel: RTCDataChannel | MessagePort }
  | { kind: "signalling"; channelId: number; text: string }
  /** Replaces the output. With `null` the worker sends no records. */
  | { kind: "output"; outputId: number | null; skipsBuffer?: boolean }
  | { kind: "leave" }
  /** After "leave", starts a viewer with the previous options. */
  | { kind: "rejoin" };

export type WorkerMessage =
  /** Answers "start", like "failure". Earlier messages are of the previous viewer. */
  | { kind: "started"; status: ViewerStatus }
  | { kind: "failure"; message: string }
  | { kind: "status"; status: ViewerStatus }
  | { kind: "records"; outputId: number; records: Uint8Array }
  | { kind: "open-channel"; channelId: number; isOfferer: boolean; stunServers: string[] }
  | { kind: "close-channel"; channelId: number }
  | { kind: "signalling"; channelId: number; text: string };
