// Keeps playback as close to the live edge as the jitter of the path allows.
//
// The lag of a time on the media timeline is the wall clock minus that time. The lag of the newest media grows between arrivals, and
// playback stalls when it reaches the lag of the playhead. So the playhead must lag by the base lag, the jitter and a margin.

// What the decoders read ahead.
const MARGIN_SECONDS = 0.2;
// One block. It holds until the path has shown more.
const MIN_JITTER_SECONDS = 0.16;
// The play deadline. A longer pause is an outage, against which no buffer helps.
const MAX_JITTER_SECONDS = 2;
// The base lag is the least within this time, which follows the drift between the encoder's clock and this one.
const BASE_WINDOW_SECONDS = 5;
// A late block raises the jitter at once, but at most by this factor, because a single outlier says little about the next.
const MAX_JITTER_GROWTH = 2;
// Without another late block, the jitter halves in this time.
const JITTER_HALF_LIFE_SECONDS = 10;
// Further behind, a seek is less disturbing than seconds of fast playback.
const MAX_EXCESS_SECONDS = 0.8;
// Each playback rate, with the excess delay above which it applies.
const RATES = [[0.15, 1.1], [0.05, 1.03], [-0.05, 1], [-Infinity, 0.95]];
// The rates that prevent an underflow, each with the buffer below which it applies. Chromium's audio underflows at about 0.09 s, and then
// demands twice the buffer of the last time before it resumes. That turned a shortage of 0.1 s into a freeze of up to 1.2 s.
const SHORTAGE_RATES = [[0.12, 0], [0.17, 0.5]];

export class DelayController {
  /** The time and the lag of recent arrivals, with ascending lags. */
  #arrivals = [];
  #endTime = null;
  #jitterSeconds = MIN_JITTER_SECONDS;
  #jitterTime = 0;
  #maxJitterSeconds = 0;
  #growthTime = -Infinity;

  /** `endTime` is the end of the track that is least far ahead. With `followsGap`, the wait was for media that never came. */
  recordArrival(now, endTime, followsGap) {
    if (endTime === this.#endTime) return;
    if (this.#endTime !== null) {
      // Only a rise counts. The lag falls at the start, while the media since the last keyframe arrives.
      const rise = now - this.#endTime - this.#arrivals[0].lag;
      const jitterSeconds = this.#getJitterSeconds(now);
      if (rise > MAX_JITTER_SECONDS) this.#arrivals = [];
      // The blocks that have waited behind a late one are part of the same event.
      if (now - this.#growthTime > MAX_JITTER_SECONDS / 2) [this.#maxJitterSeconds, this.#growthTime] = [MAX_JITTER_GROWTH * jitterSeconds, now];
      if (rise <= MAX_JITTER_SECONDS && !followsGap) [this.#jitterSeconds, this.#jitterTime] = [Math.max(Math.min(rise, this.#maxJitterSeconds), jitterSeconds), now];
    }
    const lag = now - endTime;
    this.#arrivals = [...this.#arrivals.filter((arrival) => arrival.lag < lag && arrival.time > now - BASE_WINDOW_SECONDS), { time: now, lag }];
    this.#endTime = endTime;
  }

  /** Returns where the playhead should be. Call it only after an arrival. */
  getTargetTime(now) {
    return Math.min(now - this.#arrivals[0].lag - this.#getJitterSeconds(now), this.#endTime) - MARGIN_SECONDS;
  }

  /** Returns the playback rate that approaches the target, or `null` if the playhead should seek there. */
  selectRate(now, currentTime, currentRate) {
    const excess = this.getTargetTime(now) - currentTime;
    // While late media is still arriving, a seek would stop short of the live edge.
    const hasCaughtUp = this.getTargetTime(now) < this.#endTime - MARGIN_SECONDS;
    if (excess > MAX_EXCESS_SECONDS && hasCaughtUp) return null;
    const shortage = SHORTAGE_RATES.find(([maxBuffer]) => this.#endTime - currentTime < maxBuffer);
    if (shortage) return shortage[1];
    // A correction lasts until the target is reached, so that the rate does not oscillate at a threshold.
    const [, rate] = RATES.find(([minExcess]) => excess > minExcess);
    return rate === 1 && currentRate >= RATES.at(-1)[1] && Math.sign(excess) === Math.sign(currentRate - 1) ? currentRate : rate;
  }

  /** Returns in how many seconds the buffer needs a lower rate, unless media arrives. */
  getShortageDelay(currentTime, currentRate) {
    const distances = SHORTAGE_RATES.map(([maxBuffer]) => this.#endTime - currentTime - maxBuffer);
    return Math.min(...distances.filter((distance) => distance >= 0)) / currentRate;
  }

  #getJitterSeconds(now) {
    return Math.max(MIN_JITTER_SECONDS, this.#jitterSeconds * 0.5 ** ((now - this.#jitterTime) / JITTER_HALF_LIFE_SECONDS));
  }
}
