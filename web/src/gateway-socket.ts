// The WebSocket to one of the gateways. crates/proofcast-web/src/gateway_selector.rs decides which.

import type { Client } from "../generated/client.js";

// Exceeds the 5 s for which Chromium holds a WebSocket back after many failures.
const ATTEMPT_TIMEOUT_MS = 8000;

export class GatewaySocket {
  #client: Client;
  #advanceProtocol: () => void;
  #urls: string[];
  #current: WebSocket | null = null;
  #attempts = new Set<WebSocket>();

  constructor(client: Client, advanceProtocol: () => void) {
    this.#client = client;
    this.#advanceProtocol = advanceProtocol;
    this.#urls = client.listGatewayUrls();
  }

  /** Tries the next gateway if an attempt is due. */
  maintainSocket(): void {
    const gatewayIndex = this.#client.pollGatewayAttempt();
    if (gatewayIndex !== undefined) this.#startAttempt(gatewayIndex);
  }

  sendMessage(bytes: Uint8Array<ArrayBuffer>): void {
    if (this.#current?.readyState === WebSocket.OPEN) this.#current.send(bytes);
  }

  close(): void {
    for (const socket of [this.#current, ...this.#attempts]) socket?.close();
    this.#current = null;
    this.#attempts.clear();
  }

  #startAttempt(gatewayIndex: number): void {
    const socket = new WebSocket(this.#urls[gatewayIndex]);
    socket.binaryType = "arraybuffer";
    this.#attempts.add(socket);
    const abandonAttempt = () => {
      if (!this.#attempts.delete(socket)) return;
      socket.close();
      this.#client.handleAttemptFailed(gatewayIndex);
    };
    setTimeout(abandonAttempt, ATTEMPT_TIMEOUT_MS);
    socket.onopen = () => {
      this.#attempts.delete(socket);
      if (!this.#client.handleAttemptOpened(gatewayIndex)) return socket.close();
      this.#current?.close();
      this.#current = socket;
    };
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      if (socket !== this.#current) return;
      this.#client.handleGatewayMessage(new Uint8Array(data));
      this.#advanceProtocol();
    };
    socket.onclose = () => {
      if (socket !== this.#current) return abandonAttempt();
      this.#current = null;
      this.#client.handleGatewayClosed();
      this.#advanceProtocol();
    };
  }
}
