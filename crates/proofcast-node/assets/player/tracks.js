// The tracks of a stream, and the choice of those that play. A track that cannot be used never stops the others.

import { decodeText, getSample } from "./records.js";

export const MediaSourceClass = globalThis.MediaSource ?? globalThis.ManagedMediaSource;
export const RAW_MPEG_AUDIO_TYPE = "audio/mpeg";
// A track is left out when the others are this far ahead, because they would wait for it. Video waits for a keyframe after a loss.
const TIMEOUTS_SECONDS = { video: 12, audio: 2 };
const MPEG_AUDIO_CODEC_PATTERN = /^mp4a\.6[9b]$/;
// By bitrate_index, the rates of MPEG-1 layer 2 that ISO/IEC 11172-3 forbids with two channels, and with one.
const FORBIDDEN_KBPS = [{ 1: 32, 2: 48, 3: 56, 5: 80 }, { 11: 224, 12: 256, 13: 320, 14: 384 }];

class Track {
  /** The MIME type and the initialization segment, once they are known. */
  format = null;
  /** Set while the track has a format that the page or the browser lacks. */
  unsupportedName = null;

  /** `endTime` is that of its last frame, or of the stream when the track was listed. */
  constructor({ pid, kind, codecName, isSupported, language, isDescription }, endTime) {
    Object.assign(this, { pid, kind, name: `${codecName} ${kind}`, isSupported, language: normalizeLanguage(language), isDescription, endTime });
    if (!isSupported) this.unsupportedName = this.name;
  }
}

export class TrackList {
  /** The end of the track that is furthest ahead. */
  endTime;
  #tracks = [];
  #audioPreference;
  #hasFailed;

  /** `hasFailed(track)` returns whether the browser's decoder has recently failed on it. */
  constructor(startTime, audioPreference, hasFailed) {
    this.endTime = startTime;
    this.#audioPreference = audioPreference;
    this.#hasFailed = hasFailed;
  }

  findTrack(pid) {
    return this.#tracks.find((track) => track.pid === pid);
  }

  handleRecord({ kind, pid, endTime, payload }) {
    const track = this.findTrack(pid);
    if (kind === "program") {
      this.#tracks = JSON.parse(decodeText(payload)).map((fields) => {
        const [track, previous] = [new Track(fields, this.endTime), this.findTrack(fields.pid)];
        return previous?.name === track.name ? Object.assign(previous, { language: track.language, isDescription: track.isDescription }) : track;
      });
    } else if (kind === "format") {
      const separatorIndex = payload.indexOf(0x20);
      const type = findSupportedType(track.kind, decodeText(payload.subarray(0, separatorIndex)));
      track.format = type ? { type, initSegment: payload.slice(separatorIndex + 1) } : null;
      track.unsupportedName = type ? null : track.name;
    } else if (kind === "unsupported-format") {
      [track.format, track.unsupportedName] = [null, decodeText(payload)];
    } else if (kind === "frame") {
      track.endTime = endTime;
      this.endTime = Math.max(this.endTime, endTime);
      if (track.format?.type === RAW_MPEG_AUDIO_TYPE) track.unsupportedName = describeIrregularFrame(getSample(payload));
    }
  }

  /** Returns the video track and the audio track, as far as there are any. One without a `format` has had no frame yet. */
  selectTracks() {
    const isUsable = (track) => !this.#isUnsupported(track) && track.endTime > this.endTime - TIMEOUTS_SECONDS[track.kind];
    return ["video", "audio"].flatMap((kind) => this.#rankTracks(kind).find(isUsable) ?? []);
  }

  /** Returns the fields of `Playback` that describe the tracks, or `null` before the PMT. */
  describeTracks(selectedTracks) {
    if (this.#tracks.length === 0) return null;
    const tracks = ["video", "audio"].flatMap((kind) => selectedTracks.find((track) => track.kind === kind) ?? this.#rankTracks(kind).slice(0, 1));
    const audioTracks = this.#tracks.filter((track) => track.kind === "audio" && !this.#isUnsupported(track));
    return {
      codecs: tracks.map(({ name }) => name),
      unsupportedCodecs: tracks.filter((track) => this.#isUnsupported(track)).map((track) => track.unsupportedName ?? track.name),
      audioTracks: audioTracks.map((track) => ({ language: track.language, isDescription: track.isDescription, isSelected: selectedTracks.includes(track) })),
    };
  }

  #isUnsupported(track) {
    return track.unsupportedName !== null || this.#hasFailed(track);
  }

  /** An audio description in the preferred language ranks below the main audio of another, unless the viewer wants descriptions. */
  #rankTracks(kind) {
    const { language, isDescription = false } = this.#audioPreference;
    const [languageWeight, descriptionWeight] = isDescription ? [2, 1] : [1, 2];
    const preferredLanguage = normalizeLanguage(language);
    const getScore = (track) => languageWeight * (preferredLanguage !== null && track.language === preferredLanguage) + descriptionWeight * (track.isDescription === isDescription);
    const tracks = this.#tracks.filter((track) => track.kind === kind);
    return kind === "audio" ? tracks.sort((first, second) => getScore(second) - getScore(first)) : tracks;
  }
}

/** Returns the shortest code, such as "de" for "deu", "ger" and "de-CH", or `null` for no language. Throws a RangeError for an invalid tag. */
export function normalizeLanguage(tag) {
  const language = tag ? new Intl.Locale(tag).language : null;
  return language && language !== "und" ? language : null;
}

/** Chromium takes MPEG audio only without a container, and Firefox only in MP4. */
function findSupportedType(kind, codec) {
  const types = MPEG_AUDIO_CODEC_PATTERN.test(codec) ? [RAW_MPEG_AUDIO_TYPE, "audio/mp4;codecs=mp3"] : [`${kind}/mp4;codecs=${codec}`];
  return types.find((type) => MediaSourceClass.isTypeSupported(type));
}

/** Returns the name of a combination that Chromium rejects, or `null`. */
function describeIrregularFrame(header) {
  const [isMono, isMpeg1Layer2] = [header[3] >> 6 === 3, (header[1] & 0x0e) === 0x0c];
  const kbps = isMpeg1Layer2 && FORBIDDEN_KBPS[Number(isMono)][header[2] >> 4];
  return kbps ? `${isMono ? "mono" : "stereo"} MP2 audio at ${kbps} kb/s` : null;
}
