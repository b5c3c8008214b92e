// The signalling of one data channel. Only the variable fields travel, and each is checked before it
// enters SDP, so a neighbor can negotiate nothing else.

const DESCRIPTION_PATTERN = /^description ([\w+/]{4,64}) ([\w+/]{22,64}) ([0-9A-F]{64})$/;
const CANDIDATE_PATTERN = /^candidate (\d{1,10}) ([0-9a-f.:-]{2,45}(?:\.local)?) (\d{1,5}) (host|srflx)$/;

export function encodeDescription(sdp: string): string {
  const [fragment, password, fingerprint] = ["ice-ufrag:", "ice-pwd:", "fingerprint:sha-256 "].map(
    (name) => new RegExp(`^a=${name}(\\S+)`, "m").exec(sdp)?.[1] ?? "",
  );
  return `description ${fragment} ${password} ${fingerprint.replaceAll(":", "")}`;
}

export function decodeDescription(text: string, type: "offer" | "answer"): RTCSessionDescriptionInit | null {
  const match = DESCRIPTION_PATTERN.exec(text);
  if (!match) return null;
  const [, fragment, password, fingerprint] = match;
  const lines = [
    "v=0",
    "o=- 1 1 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    "a=group:BUNDLE 0",
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
    "c=IN IP4 0.0.0.0",
    "a=mid:0",
    "a=sctp-port:5000",
    "a=ice-options:trickle",
    `a=ice-ufrag:${fragment}`,
    `a=ice-pwd:${password}`,
    `a=fingerprint:sha-256 ${fingerprint.replace(/..(?!$)/g, "$&:")}`,
    `a=setup:${type === "offer" ? "actpass" : "active"}`,
  ];
  return { type, sdp: `${lines.join("\r\n")}\r\n` };
}

/** Returns `null` for a candidate that is not UDP. */
export function encodeCandidate(candidate: string): string | null {
  const [, , protocol, priority, address, port, , type] = candidate.toLowerCase().split(" ");
  return protocol === "udp" ? `candidate ${priority} ${address} ${port} ${type}` : null;
}

export function decodeCandidate(text: string, foundation: number): RTCIceCandidateInit | null {
  const match = CANDIDATE_PATTERN.exec(text);
  if (!match) return null;
  const [, priority, address, port, type] = match;
  const related = type === "srflx" ? " raddr 0.0.0.0 rport 0" : "";
  return { sdpMid: "0", candidate: `candidate:${foundation} 1 udp ${priority} ${address} ${port} typ ${type}${related}` };
}
