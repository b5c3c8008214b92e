// A data channel as the worker uses it. Where the browser cannot transfer the channel, it stays in the page, and its
// messages pass through a MessagePort. Unlike timers, those are not throttled in a hidden tab.

// About 150 ms at the highest quota of a neighbor. Beyond it, sending more only adds delay.
const MAX_BUFFERED_SIZE = 64 * 1024;
/** What the page posts when the channel has opened. No message of a data channel has this type. */
const OPENED = true;

export interface Channel {
  /** Drops `bytes` if the channel is closed or congested. They need to be valid only during the call. */
  send(bytes: Uint8Array<ArrayBuffer>): void;
  /** Stops the callbacks. */
  disconnect(): void;
}

export function connectChannel(endpoint: RTCDataChannel | MessagePort, onOpen: () => void, onMessage: (data: unknown) => void): Channel {
  if (endpoint instanceof MessagePort) {
    endpoint.onmessage = ({ data }) => (data === OPENED ? onOpen() : onMessage(data));
    const send = (bytes: Uint8Array<ArrayBuffer>) => {
      const copy = bytes.slice();
      endpoint.postMessage(copy, [copy.buffer]);
    };
    return { send, disconnect: () => endpoint.close() };
  }
  endpoint.binaryType = "arraybuffer";
  endpoint.onopen = onOpen;
  endpoint.onmessage = ({ data }) => onMessage(data);
  const send = (bytes: Uint8Array<ArrayBuffer>) => {
    try {
      if (endpoint.readyState === "open" && endpoint.bufferedAmount <= MAX_BUFFERED_SIZE) endpoint.send(bytes);
    } catch {
      // The channel has closed since the check. An exception would leave the wasm client borrowed.
    }
  };
  return { send, disconnect: () => (endpoint.onopen = endpoint.onmessage = null) };
}

/** Runs in the page. Returns a port that stands in for `dataChannel` in `connectChannel`. */
export function exposeChannel(dataChannel: RTCDataChannel): MessagePort {
  const { port1: port, port2: workerPort } = new MessageChannel();
  const forwardMessage = (data: unknown) => port.postMessage(data, data instanceof ArrayBuffer ? [data] : []);
  const channel = connectChannel(dataChannel, () => port.postMessage(OPENED), forwardMessage);
  port.onmessage = ({ data }: MessageEvent<Uint8Array<ArrayBuffer>>) => channel.send(data);
  dataChannel.onclose = () => port.close();
  return workerPort;
}
