// A minimal WebSocket client of a gateway, with the messages of crates/proofcast-proto/src/wire/gateway.rs.

import crypto from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

const PROTOCOL_VERSION = 4;
const REPLY_TIMEOUT_MS = 10_000;
const JOIN_TAG = 10;
// A zero byte is the empty value of each later field of a join, and the splitter ignores further bytes.
const MAX_JOIN_FIELD_COUNT = 32;
const [CONNECT, IDENTIFY, CONTROL, DISCONNECT] = [1, 2, 3, 4];

function encodeVarint(value) {
  return value < 128 ? [value] : [(value & 127) | 128, ...encodeVarint(value >>> 7)];
}

function encodeAddress(address) {
  const [host, port] = address.split(":");
  return [0, ...host.split(".").map(Number), ...encodeVarint(Number(port))];
}

function decodeBatch(bytes) {
  let offset = 0;
  const readBytes = (size) => bytes.subarray(offset, (offset += size));
  const readVarint = () => {
    const byte = bytes[offset++];
    return byte < 128 ? byte : (byte & 127) + 128 * readVarint();
  };
  const readAddress = () => [readBytes(readVarint() === 0 ? 4 : 16), readVarint()];
  const decoders = [
    () => ({ kind: "splitters", addresses: Array.from({ length: readVarint() }, readAddress) }),
    () => ({ kind: "datagram", address: readAddress(), bytes: readBytes(readVarint()) }),
    () => ({ kind: "challenge", id: readVarint(), bytes: readBytes(32), key: readBytes(32) }),
    () => ({ kind: "control", id: readVarint(), bytes: readBytes(readVarint()) }),
    () => ({ kind: "closed", id: readVarint() }),
    () => ({ kind: "probe-reply" }),
  ];
  return Array.from({ length: readVarint() }, () => decoders[readVarint()]());
}

export class GatewayClient {
  #socket;
  #buffer = Buffer.alloc(0);
  #messages = [];
  #lastId = 0;

  static async connect(address, headers = {}) {
    const upgradeHeaders = { connection: "upgrade", upgrade: "websocket", "sec-websocket-version": 13, "sec-websocket-key": crypto.randomBytes(16).toString("base64") };
    const [, socket, head] = await once(http.get(`http://${address}/gateway`, { headers: { ...upgradeHeaders, ...headers } }), "upgrade");
    return new GatewayClient(socket, head);
  }

  constructor(socket, head) {
    this.#socket = socket.setNoDelay(true).on("error", () => {});
    socket.on("data", (bytes) => this.#handleBytes(bytes));
    this.#handleBytes(head);
  }

  close() {
    this.#socket.destroy();
  }

  /** Joins the default stream with a new identity. Returns "welcome", "refusal" or "closed".
   * With `claimedAddress`, it writes the gateway's introduction itself. */
  async joinStream(link, splitterAddress, claimedAddress) {
    const id = ++this.#lastId;
    const sendMessage = (kind, bytes) => this.#sendFrame([1, kind, ...encodeVarint(id), ...bytes]);
    const sendControl = (bytes) => sendMessage(CONTROL, [...encodeVarint(bytes.length), ...bytes]);
    sendMessage(CONNECT, encodeAddress(splitterAddress));
    const challenge = await this.#receiveMessage(id);
    if (challenge.kind !== "challenge") return "closed";

    const { publicKey, privateKey } = crypto.generateKeyPairSync("ed25519");
    const rootKey = Buffer.from(/\/([0-9a-f]{64})/.exec(link)[1], "hex");
    const statement = Buffer.concat([Buffer.from("proofcast"), Buffer.from([JOIN_TAG, 1]), rootKey, challenge.bytes]);
    const proof = [...publicKey.export({ type: "spki", format: "der" }).subarray(-32), ...crypto.sign(null, statement, privateKey)];
    if (claimedAddress) sendControl([...encodeAddress(claimedAddress), ...proof]);
    else sendMessage(IDENTIFY, proof);
    // ViewerMessage::Join with only the version and max_peer_count.
    sendControl([0, PROTOCOL_VERSION, 0, 0, 0, 0, 1, 16, ...Array(MAX_JOIN_FIELD_COUNT).fill(0)]);
    for (;;) {
      const { kind, bytes } = await this.#receiveMessage(id);
      const result = kind === "closed" ? "closed" : ["refusal", "welcome"][bytes[0]];
      if (!result) continue;
      sendMessage(DISCONNECT, []);
      return result;
    }
  }

  async #receiveMessage(id) {
    for (const deadlineMs = Date.now() + REPLY_TIMEOUT_MS; Date.now() < deadlineMs && !this.#socket.destroyed; await sleep(3)) {
      const index = this.#messages.findIndex((message) => message.id === id);
      if (index >= 0) return this.#messages.splice(index, 1)[0];
    }
    return { kind: "closed" };
  }

  #sendFrame(bytes) {
    const size = bytes.length < 126 ? [128 | bytes.length] : [128 | 126, bytes.length >> 8, bytes.length & 255];
    this.#socket.write(Buffer.from([0x82, ...size, 0, 0, 0, 0, ...bytes]));
  }

  #handleBytes(bytes) {
    this.#buffer = Buffer.concat([this.#buffer, bytes]);
    while (this.#buffer.length >= 4) {
      const [offset, size] = this.#buffer[1] === 126 ? [4, this.#buffer.readUInt16BE(2)] : [2, this.#buffer[1]];
      if (this.#buffer.length < offset + size) return;
      if (this.#buffer[0] === 0x82) this.#messages.push(...decodeBatch(this.#buffer.subarray(offset, offset + size)));
      this.#buffer = this.#buffer.subarray(offset + size);
    }
  }
}
