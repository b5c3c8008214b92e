// The WebSocket to one of the gateways. The current one stays in use until another has opened.

import type { Client } from "../generated/client.js";

// The delay between two attempts starts here, and grows by half with each one.
const MIN_RETRY_DELAY_MS = 250;
const MAX_RETRY_DELAY_MS = 5000;
const ATTEMPT_TIMEOUT_MS = 8000;
// A socket that has lasted this long restores the shortest delay.
const STABLE_DURATION_MS = 5000;

export class GatewaySocket {
  #client: Client;
  #advanceProtocol: () => void;
  #urls: string[];
  #nextIndex: number;
  #current: WebSocket | null = null;
  #attempts = new Set<WebSocket>();
  #attemptedAtMs = -Infinity;
  #retryDelayMs = 0;

  constructor(client: Client, advanceProtocol: () => void) {
    this.#client = client;
    this.#advanceProtocol = advanceProtocol;
    this.#urls = client.listGatewayUrls();
    this.#nextIndex = Math.floor(Math.random() * this.#urls.length);
  }

  /** Tries the next gateway if the viewer needs one and an attempt is due. */
  maintainSocket(): void {
    const elapsedMs = performance.now() - this.#attemptedAtMs;
    if (elapsedMs < this.#retryDelayMs || !this.#client.needsGateway()) return;
    const baseDelayMs = elapsedMs > this.#retryDelayMs + STABLE_DURATION_MS ? 0 : this.#retryDelayMs * 1.5;
    this.#retryDelayMs = Math.min(Math.max(baseDelayMs, MIN_RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
    this.#attemptedAtMs = performance.now();
    this.#startAttempt(this.#urls[this.#nextIndex++ % this.#urls.length]);
  }

  sendMessage(bytes: Uint8Array<ArrayBuffer>): void {
    if (this.#current?.readyState === WebSocket.OPEN) this.#current.send(bytes);
  }

  close(): void {
    for (const socket of [this.#current, ...this.#attempts]) socket?.close();
    this.#current = null;
    this.#attempts.clear();
  }

  #startAttempt(url: string): void {
    const socket = new WebSocket(url);
    socket.binaryType = "arraybuffer";
    this.#attempts.add(socket);
    setTimeout(() => this.#attempts.delete(socket) && socket.close(), ATTEMPT_TIMEOUT_MS);
    socket.onopen = () => {
      this.#attempts.delete(socket);
      if (!this.#client.needsGateway()) return socket.close();
      this.close();
      this.#current = socket;
      this.#client.resetGateway(true);
    };
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      if (socket !== this.#current) return;
      this.#client.handleGatewayMessage(new Uint8Array(data));
      this.#advanceProtocol();
    };
    socket.onclose = () => {
      if (socket !== this.#current) return;
      this.#current = null;
      this.#client.resetGateway(false);
      this.#advanceProtocol();
    };
  }
}
