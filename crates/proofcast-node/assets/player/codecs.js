// Names a stream's codecs from its program map table (PMT), and removes the tracks that the browser
// cannot decode, so that the others play.

import { getPayload, getPid, isUnitStart, readPid } from "./packet.js";
import { parseFrameHeader } from "./silence.js";
import { PTS_OFFSET } from "./timeline.js";

const PAT_PID = 0;
const PMT_TABLE_ID = 2;
const PRIVATE_STREAM_TYPE = 0x06;
// mpegts.js ignores a track of this user-private type, and does not check the table's CRC.
const IGNORED_STREAM_TYPE = 0xff;
const REGISTRATION_DESCRIPTOR_TAG = 0x05;
// The bit rates that ISO/IEC 11172-3 allows in layer 2 only with one channel, and only with two.
const MONO_ONLY_KBPS = [32, 48, 56, 80];
const STEREO_ONLY_KBPS = [224, 256, 320, 384];

// A codec without a MIME type is one that mpegts.js does not demultiplex.
const defineCodec = (kind, name, mimeType) => ({ kind, name: `${name} ${kind}`, mimeType });
const CODECS_BY_STREAM_TYPE = new Map([
  [0x01, defineCodec("video", "MPEG-1")],
  [0x02, defineCodec("video", "MPEG-2")],
  [0x03, defineCodec("audio", "MP2/MP3", "audio/mpeg")],
  [0x04, defineCodec("audio", "MP2/MP3", "audio/mpeg")],
  [0x0f, defineCodec("audio", "AAC", "audio/mp4;codecs=mp4a.40.2")],
  [0x10, defineCodec("video", "MPEG-4 Part 2")],
  [0x11, defineCodec("audio", "AAC", "audio/mp4;codecs=mp4a.40.2")],
  [0x1b, defineCodec("video", "H.264", "video/mp4;codecs=avc1.42e01e")],
  [0x21, defineCodec("video", "JPEG 2000")],
  [0x24, defineCodec("video", "HEVC (H.265)", "video/mp4;codecs=hvc1.1.6.L93.B0")],
  [0x33, defineCodec("video", "VVC (H.266)")],
  [0x81, defineCodec("audio", "AC-3", "audio/mp4;codecs=ac-3")],
  [0x82, defineCodec("audio", "DTS")],
  [0x87, defineCodec("audio", "E-AC-3", "audio/mp4;codecs=ec-3")],
  [0xea, defineCodec("video", "VC-1")],
]);
// A track of the private type is identified by a DVB descriptor's tag, or by a registered format.
const CODECS_BY_DESCRIPTOR = new Map([
  [0x6a, defineCodec("audio", "AC-3")],
  [0x7a, defineCodec("audio", "E-AC-3")],
  [0x7b, defineCodec("audio", "DTS")],
  ["AV01", defineCodec("video", "AV1", "video/mp4;codecs=av01.0.04M.08")],
  ["BSSD", defineCodec("audio", "SMPTE 302M")],
  ["Opus", defineCodec("audio", "Opus", "audio/mp4;codecs=opus")],
]);

export class CodecFilter {
  /** Whether a PMT has selected other tracks than the first, as after a change of encoder. */
  hasProgramChanged = false;
  /** The name of the audio's format if its frame headers are of a kind that Chromium rejects, `null` if not, and `undefined` before the first. */
  irregularAudioName;
  #removesAudio;
  #program = null;
  /** The selected video track and audio track, in that order. `null` before the first PMT. */
  #tracks = null;

  constructor(removesAudio) {
    this.#removesAudio = removesAudio;
  }

  /** Returns the PID of the playable track of `kind`, if there is one. */
  findPid(kind) {
    return this.#tracks?.find((track) => track.kind === kind && track.isSupported)?.pid;
  }

  /** Returns the names of all selected codecs and of the unsupported ones, or `null` before the PMT. */
  getCodecs() {
    if (!this.#tracks) return null;
    const listNames = (tracks) => tracks.map(({ name }) => name);
    const unsupportedTracks = this.#tracks.filter(({ isSupported }) => !isSupported);
    return { codecs: listNames(this.#tracks), unsupportedCodecs: listNames(unsupportedTracks) };
  }

  getAudioName() {
    return this.irregularAudioName ?? this.#tracks?.find(({ kind }) => kind === "audio")?.name;
  }

  /** Takes the first packet of each PES packet of the audio track. */
  inspectAudio(packet) {
    const pes = getPayload(packet);
    const header = pes.subarray(PTS_OFFSET + pes[8]);
    if (header.length < 4) return;
    const frame = this.isMpegAudio(packet) ? parseFrameHeader(header) : null;
    if (frame) {
      const [isMono, isMpeg1] = [header[3] >> 6 === 3, (header[1] & 0x08) !== 0];
      const isIrregular = isMpeg1 && frame.layer === 2 && (isMono ? STEREO_ONLY_KBPS : MONO_ONLY_KBPS).includes(frame.kbps);
      this.irregularAudioName = isIrregular ? `${isMono ? "mono" : "stereo"} MP2 audio at ${frame.kbps} kb/s` : null;
    } else if (header[0] === 0xff && (header[1] & 0xf6) === 0xf0) {
      const adtsChannelConfiguration = ((header[2] & 1) << 2) | (header[3] >> 6);
      this.irregularAudioName = adtsChannelConfiguration === 0 ? "AAC audio with a program config element" : null;
    }
  }

  isH264Video(packet) {
    return this.#tracks?.some(({ pid, mimeType }) => pid === getPid(packet) && mimeType?.includes("avc1"));
  }

  isMpegAudio(packet) {
    return this.#tracks?.some(({ pid, mimeType }) => pid === getPid(packet) && mimeType === "audio/mpeg");
  }

  /** Returns whether `packet` starts a frame of the playable video, or without one, of the audio. */
  isFrameStart(packet) {
    return isUnitStart(packet) && getPid(packet) === (this.findPid("video") ?? this.findPid("audio"));
  }

  /** Rewrites a PMT in place. Tracks beyond its first packet are left alone. */
  rewritePacket(packet) {
    const pid = getPid(packet);
    if (!isUnitStart(packet) || (pid !== PAT_PID && pid !== this.#program?.pmtPid)) return;
    const payload = getPayload(packet);
    const section = payload.subarray(1 + payload[0]);
    // The length counts from byte 3, and includes a CRC of 4 bytes.
    const table = section.subarray(0, readLength(section, 1) - 1);
    if (pid === PAT_PID) this.#program = findProgram(table);
    // Programs can share a PID, on which other tables may travel too.
    else if (table[0] === PMT_TABLE_ID && readProgramNumber(table, 3) === this.#program.number) this.#rewritePmt(table);
  }

  #rewritePmt(table) {
    const tracks = [];
    for (let offset = 12 + readLength(table, 10); offset + 5 <= table.length; ) {
      const endOffset = offset + 5 + readLength(table, offset + 3);
      const codec = findCodec(table[offset], table.subarray(offset + 5, endOffset));
      if (codec) {
        codec.isSupported ??= (self.MediaSource ?? self.ManagedMediaSource).isTypeSupported(codec.mimeType ?? "");
        tracks.push({ ...codec, pid: readPid(table, offset + 1) });
        if (!codec.isSupported || (codec.kind === "audio" && this.#removesAudio)) table[offset] = IGNORED_STREAM_TYPE;
      }
      offset = endOffset;
    }
    const previousTracks = this.#tracks;
    this.#tracks = ["video", "audio"].flatMap((kind) => {
      const candidates = tracks.filter((track) => track.kind === kind);
      return candidates.find(({ isSupported }) => isSupported) ?? candidates.slice(0, 1);
    });
    this.hasProgramChanged ||= previousTracks !== null && JSON.stringify(previousTracks) !== JSON.stringify(this.#tracks);
  }
}

function readLength(bytes, offset) {
  return ((bytes[offset] & 0x0f) << 8) | bytes[offset + 1];
}

function readProgramNumber(bytes, offset) {
  return (bytes[offset] << 8) | bytes[offset + 1];
}

/** Returns the first program, which is the one that mpegts.js plays. */
function findProgram(table) {
  for (let offset = 8; offset + 4 <= table.length; offset += 4) {
    const number = readProgramNumber(table, offset);
    if (number !== 0) return { number, pmtPid: readPid(table, offset + 2) };
  }
  return null;
}

function findCodec(streamType, descriptors) {
  if (streamType !== PRIVATE_STREAM_TYPE) return CODECS_BY_STREAM_TYPE.get(streamType);
  for (let offset = 0; offset + 2 <= descriptors.length; offset += 2 + descriptors[offset + 1]) {
    const tag = descriptors[offset];
    const format = String.fromCharCode(...descriptors.subarray(offset + 2, offset + 6));
    const codec = CODECS_BY_DESCRIPTOR.get(tag === REGISTRATION_DESCRIPTOR_TAG ? format : tag);
    if (codec) return codec;
  }
  return undefined;
}
