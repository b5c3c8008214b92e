// The WebRTC connection to one neighbor. It lives in the page, because a worker cannot create one.
// If it fails, the viewer reports the neighbor as unreachable, and the splitter assigns another.

import { decodeCandidate, decodeDescription, encodeCandidate, encodeDescription } from "./signalling.js";

// Bounds the addresses to which a neighbor can make the browser send connectivity checks.
const MAX_CANDIDATE_COUNT = 8;
// After this long the viewer has requested the content elsewhere.
const MAX_PACKET_LIFETIME_MS = 400;

export class PeerConnection {
  readonly channel: RTCDataChannel;
  #connection: RTCPeerConnection;
  #isOfferer: boolean;
  #sendSignalling: (text: string) => void;
  #hasRemoteDescription = false;
  #candidateCount = 0;

  constructor(configuration: RTCConfiguration, isOfferer: boolean, sendSignalling: (text: string) => void) {
    this.#connection = new RTCPeerConnection(configuration);
    this.#isOfferer = isOfferer;
    this.#sendSignalling = sendSignalling;
    const options = { negotiated: true, id: 0, ordered: false, maxPacketLifeTime: MAX_PACKET_LIFETIME_MS };
    this.channel = this.#connection.createDataChannel("", options);
    this.#connection.onicecandidate = ({ candidate }) => {
      const text = encodeCandidate(candidate?.candidate ?? "");
      if (text) sendSignalling(text);
    };
    if (isOfferer) this.#sendDescription().catch(() => this.close());
  }

  handleSignalling(text: string): void {
    this.#applySignalling(text).catch(() => this.close());
  }

  close(): void {
    this.#connection.close();
  }

  async #applySignalling(text: string): Promise<void> {
    if (this.#hasRemoteDescription) {
      const candidate = decodeCandidate(text, ++this.#candidateCount);
      if (candidate && this.#candidateCount <= MAX_CANDIDATE_COUNT) await this.#connection.addIceCandidate(candidate);
      return;
    }
    const description = decodeDescription(text, this.#isOfferer ? "answer" : "offer");
    if (!description) return;
    this.#hasRemoteDescription = true;
    await this.#connection.setRemoteDescription(description);
    if (!this.#isOfferer) await this.#sendDescription();
  }

  async #sendDescription(): Promise<void> {
    await this.#connection.setLocalDescription();
    this.#sendSignalling(encodeDescription(this.#connection.localDescription?.sdp ?? ""));
  }
}

/** Returns whether the browser has data channels. An extension or a policy can remove them. */
export function supportsPeers(): boolean {
  try {
    const connection = new RTCPeerConnection();
    connection.createDataChannel("");
    connection.close();
    return true;
  } catch {
    return false;
  }
}
