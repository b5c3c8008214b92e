// What the page and its worker tell each other.

import type { AttachOptions, ViewerStatus } from "../package/proofcast.js";

export type PageMessage =
  | { kind: "start"; module: WebAssembly.Module; options: AttachOptions }
  | { kind: "ticket"; ticket: string }
  | { kind: "channel"; channelId: number; channel: RTCDataChannel }
  | { kind: "signalling"; channelId: number; text: string }
  /** Replaces the output. With `null` the worker sends no packets. */
  | { kind: "output"; outputId: number | null }
  | { kind: "leave" };

export type WorkerMessage =
  | { kind: "failure"; message: string }
  | { kind: "status"; status: ViewerStatus }
  | { kind: "packets"; outputId: number | null; packets: Uint8Array }
  | { kind: "open-channel"; channelId: number; isOfferer: boolean; stunServers: string[] }
  | { kind: "close-channel"; channelId: number }
  | { kind: "signalling"; channelId: number; text: string };
