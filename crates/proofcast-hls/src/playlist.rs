//! The text of the playlists.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, UNIX_EPOCH};

use proofcast_remux::{MediaFormat, TICKS_PER_SECOND, TrackConfig, TrackInfo};

use crate::Ticks;
use crate::language::convert_language;
use crate::rendition::{Rendition, Segment};
use crate::timeline::Timeline;

/// `EXT-X-MAP` needs version 6. The low-latency tags need none, so older players ignore them.
const VERSION: u8 = 6;

/// `EXT-X-GAP` came with this version, and some parsers reject it in an earlier one.
const GAP_VERSION: u8 = 8;

/// A low-latency player stays this many part targets behind the newest part. The specification
/// recommends three, and the fourth covers the uneven arrival of blocks.
const HOLD_BACK_PART_COUNT: Ticks = 4;

/// The complete segments whose parts are listed. With the open one, they span less than the three
/// target durations of section 6.2.2.
const PARTED_SEGMENT_COUNT: u64 = 2;

pub(crate) struct ListedTrack<'a> {
    pub(crate) index: usize,
    pub(crate) info: &'a TrackInfo,
    pub(crate) rendition: &'a Rendition,
}

/// Has one variant for each audio codec, so a codec that a player lacks does not stop the others.
pub(crate) struct MultivariantPlaylist<'a> {
    pub(crate) tracks: &'a [ListedTrack<'a>],
    /// The `start` parameter of each media playlist's URL.
    pub(crate) start_time: Option<Ticks>,
}

pub(crate) struct MediaPlaylist<'a> {
    pub(crate) rendition: &'a Rendition,
    pub(crate) timeline: &'a Timeline,
    pub(crate) other_tracks: &'a [ListedTrack<'a>],
    pub(crate) is_finished: bool,
    /// A complete segment at whose last part the playlist ends, as if it were still open.
    pub(crate) withheld_segment: Option<&'a Segment>,
    /// A complete segment that the playlist lists alone.
    pub(crate) start_segment: Option<&'a Segment>,
}

/// A track with its current format.
type FormattedTrack<'a> = (&'a ListedTrack<'a>, &'a TrackConfig);

struct Seconds(Ticks);

impl Display for MultivariantPlaylist<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output, "#EXTM3U\n#EXT-X-VERSION:{VERSION}")?;
        let (mut video, mut groups) = (None, Vec::<Vec<FormattedTrack<'_>>>::new());
        for track in self.tracks {
            let Some(segment) = track.rendition.list_segments().next_back() else {
                continue;
            };
            let entry = (track, &*segment.config);
            let mut same_codec = groups.iter_mut().filter(|g| g[0].1.codec == entry.1.codec);
            match (entry.1.format, same_codec.next()) {
                (MediaFormat::Video { .. }, _) => video = Some(entry),
                (MediaFormat::Audio { .. }, Some(group)) => group.push(entry),
                (MediaFormat::Audio { .. }, None) => groups.push(vec![entry]),
            }
        }
        // A player that takes the first variant gets the codec that all can decode.
        let is_aac = |group: &[FormattedTrack<'_>]| group[0].1.codec.starts_with("mp4a.40.");
        groups.sort_by_key(|group| !is_aac(group));
        let query = &(self.start_time).map_or(String::new(), |time| format!("?start={time}"));
        for group in &groups {
            write_audio_group(output, group, video.is_some(), query)?;
        }
        for group in &groups {
            write_variant(output, video, group, query)?;
        }
        // A browser without a decoder for the audio still gets the picture.
        match (groups.iter()).any(|group| is_aac(group) || group[0].1.codec == "opus") {
            true => Ok(()),
            false => write_variant(output, video, &[], query),
        }
    }
}

/// Without video, the group's first track is the variant itself, and so has no `URI`.
fn write_audio_group(
    output: &mut Formatter<'_>,
    group: &[FormattedTrack<'_>],
    has_video: bool,
    query: &str,
) -> fmt::Result {
    let default_index = (group.iter()).position(|(track, _)| !track.info.is_audio_description);
    for (index, &(ListedTrack { info, .. }, config)) in group.iter().enumerate() {
        let twin_count = (group[..index].iter())
            .map(|(other, _)| (&other.info.language, other.info.is_audio_description))
            .filter(|&key| key == (&info.language, info.is_audio_description))
            .count();
        let (codec, name) = (&config.codec, info.language.as_deref().unwrap_or("Audio"));
        write!(output, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{codec}\",")?;
        write!(output, "NAME=\"{name}")?;
        if info.is_audio_description {
            write!(output, " (audio description)")?;
        }
        // Names are unique, and so is the choice that a player makes by itself (section 4.4.6.1.1).
        match twin_count {
            0 => write!(output, "\",AUTOSELECT=YES")?,
            _ => write!(output, " {}\"", twin_count + 1)?,
        }
        if index == default_index.unwrap_or(0) {
            write!(output, ",DEFAULT=YES")?;
        }
        if let Some(language) = &info.language {
            write!(output, ",LANGUAGE=\"{}\"", convert_language(language))?;
        }
        if info.is_audio_description {
            let characteristic = "public.accessibility.describes-video";
            write!(output, ",CHARACTERISTICS=\"{characteristic}\"")?;
        }
        if let MediaFormat::Audio { channel_count, .. } = config.format {
            write!(output, ",CHANNELS=\"{channel_count}\"")?;
        }
        if has_video || index > 0 {
            write!(
                output,
                ",URI=\"hls/{}/media.m3u8{query}\"",
                group[index].0.index
            )?;
        }
        writeln!(output)?;
    }
    Ok(())
}

fn write_variant(
    output: &mut Formatter<'_>,
    video: Option<FormattedTrack<'_>>,
    audio_group: &[FormattedTrack<'_>],
    query: &str,
) -> fmt::Result {
    let Some((track, config)) = video.or(audio_group.first().copied()) else {
        return Ok(());
    };
    let measure_rate = |(track, _): &FormattedTrack<'_>| track.rendition.measure_peak_bit_rate();
    let audio_rate = audio_group.iter().map(measure_rate).max().unwrap_or(0);
    let bit_rate = video.as_ref().map_or(0, measure_rate) + audio_rate;
    let codec = &config.codec;
    write!(
        output,
        "#EXT-X-STREAM-INF:BANDWIDTH={bit_rate},CODECS=\"{codec}"
    )?;
    let audio_codec = audio_group.first().map(|(_, config)| &config.codec);
    match audio_codec.filter(|_| video.is_some()) {
        Some(audio_codec) => write!(output, ",{audio_codec}\"")?,
        None => write!(output, "\"")?,
    }
    if let MediaFormat::Video { width, height } = config.format {
        write!(output, ",RESOLUTION={width}x{height}")?;
    }
    if let Some(audio_codec) = audio_codec {
        write!(output, ",AUDIO=\"{audio_codec}\"")?;
    }
    writeln!(output, "\nhls/{}/media.m3u8{query}", track.index)
}

impl Display for MediaPlaylist<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let targets = self.rendition.targets;
        let part_target = targets.part_duration;
        let hold_back = Seconds(HOLD_BACK_PART_COUNT * part_target);
        let has_gap = (self.rendition.list_segments().chain(self.start_segment))
            .any(|segment| segment.is_gap);
        let version = if has_gap { GAP_VERSION } else { VERSION };
        writeln!(output, "#EXTM3U\n#EXT-X-VERSION:{version}")?;
        writeln!(output, "#EXT-X-TARGETDURATION:{}", targets.segment_seconds)?;
        write!(output, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,")?;
        writeln!(output, "PART-HOLD-BACK={hold_back}")?;
        writeln!(
            output,
            "#EXT-X-PART-INF:PART-TARGET={}",
            Seconds(part_target)
        )?;
        if let Some(segment) = self.start_segment {
            self.write_segment_header(output, segment, None)?;
            return self.write_segment(output, segment);
        }
        let mut previous = None;
        let last_number = (self.withheld_segment).map_or(u64::MAX, |last| last.sequence_number);
        let segments = self.rendition.list_segments();
        for segment in segments.take_while(|segment| segment.sequence_number <= last_number) {
            self.write_segment_header(output, segment, previous.replace(segment))?;
            self.write_segment(output, segment)?;
        }
        if self.is_finished {
            return writeln!(output, "#EXT-X-ENDLIST");
        }
        let (number, index) = match self.withheld_segment {
            Some(segment) => (segment.sequence_number, segment.parts.len()),
            None => self.rendition.get_next_part_position(),
        };
        writeln!(
            output,
            "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"part{number}_{index}.m4s\""
        )?;
        for ListedTrack {
            index, rendition, ..
        } in self.other_tracks
        {
            if let Some(last) = rendition.list_segments().next_back() {
                let (number, part_index) = (last.sequence_number, last.parts.len() - 1);
                write!(
                    output,
                    "#EXT-X-RENDITION-REPORT:URI=\"../{index}/media.m3u8\""
                )?;
                writeln!(output, ",LAST-MSN={number},LAST-PART={part_index}")?;
            }
        }
        Ok(())
    }
}

impl MediaPlaylist<'_> {
    fn write_segment_header(
        &self,
        output: &mut Formatter<'_>,
        segment: &Segment,
        previous: Option<&Segment>,
    ) -> fmt::Result {
        let period_number = segment.period_number;
        match previous {
            None => {
                writeln!(output, "#EXT-X-MEDIA-SEQUENCE:{}", segment.sequence_number)?;
                writeln!(output, "#EXT-X-DISCONTINUITY-SEQUENCE:{period_number}")?;
            }
            Some(previous) => (previous.period_number..period_number)
                .try_for_each(|_| writeln!(output, "#EXT-X-DISCONTINUITY"))?,
        }
        if previous.is_none_or(|previous| previous.init_number != segment.init_number) {
            writeln!(output, "#EXT-X-MAP:URI=\"init{}.mp4\"", segment.init_number)?;
        }
        let date_ms = self.timeline.get_date_ms(segment.start_time);
        if let Some(Ok(date_ms)) = date_ms.map(u64::try_from) {
            let date =
                humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(date_ms));
            writeln!(output, "#EXT-X-PROGRAM-DATE-TIME:{date}")?;
        }
        Ok(())
    }

    fn write_segment(&self, output: &mut Formatter<'_>, segment: &Segment) -> fmt::Result {
        // With parts in an ended playlist, hls.js never loads the last ones.
        let has_parts = !self.is_finished
            && segment.sequence_number + PARTED_SEGMENT_COUNT
                >= self.rendition.get_incomplete_sequence_number();
        for (index, part) in segment.parts.iter().enumerate().filter(|_| has_parts) {
            let (duration, number) = (Seconds(part.duration), segment.sequence_number);
            write!(
                output,
                "#EXT-X-PART:DURATION={duration},URI=\"part{number}_{index}.m4s\""
            )?;
            match (part.is_independent, segment.is_gap) {
                (true, _) => writeln!(output, ",INDEPENDENT=YES")?,
                (_, true) => writeln!(output, ",GAP=YES")?,
                _ => writeln!(output)?,
            }
        }
        let is_withheld = (self.withheld_segment).is_some_and(|last| std::ptr::eq(last, segment));
        if is_withheld || !self.rendition.is_complete(segment) {
            return Ok(());
        }
        if segment.is_gap {
            writeln!(output, "#EXT-X-GAP")?;
        }
        let (duration, number) = (Seconds(segment.duration), segment.sequence_number);
        writeln!(output, "#EXTINF:{duration},\nsegment{number}.m4s")
    }
}

impl Display for Seconds {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let micros = self.0 * 1_000_000 / Ticks::from(TICKS_PER_SECOND);
        write!(output, "{}.{:06}", micros / 1_000_000, micros % 1_000_000)
    }
}
