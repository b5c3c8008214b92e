//! A client that reloads playlists, checks the rules of HLS, and downloads each segment.

use std::collections::BTreeMap;

use proofcast_hls::{Packager, Request, RequestError, Response};
use proofcast_media::PACKET_SIZE;

/// 2027-01-15 08:00:00 UTC
pub const START_TIME_MS: i64 = 1_800_000_000_000;

#[derive(Default)]
pub struct Client {
    pub packager: Packager,
    /// Every complete segment that has been listed, by track index and sequence number.
    segments: BTreeMap<(usize, u64), Segment>,
    targets: Option<(f64, f64)>,
    /// The sequence and discontinuity numbers under which each part was hinted, by its URL.
    hints: BTreeMap<String, (u64, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Segment {
    pub discontinuity_number: u64,
    pub duration: f64,
    pub is_gap: bool,
    pub init_uri: String,
    pub date: String,
    /// The initialization segment and the fragments.
    pub file: Vec<u8>,
}

impl Client {
    /// Pushes `packets` in blocks, and reloads after each.
    pub fn push(&mut self, packets: &[u8]) {
        for block in packets.chunks(40 * PACKET_SIZE) {
            self.packager.push(block);
            self.packager.handle_time(START_TIME_MS);
            self.reload_playlists();
        }
    }

    /// The packager is cleared only after its players have gone, and their hints with them.
    pub fn clear(&mut self) {
        self.packager.clear();
        self.hints.clear();
    }

    pub fn finish(&mut self) {
        self.packager.finish(START_TIME_MS);
        self.reload_playlists();
    }

    /// Returns `None` for a pending request.
    pub fn fetch(&self, url: &str) -> Result<Option<Vec<u8>>, RequestError> {
        let (path, query) = url.split_once('?').unwrap_or((url, ""));
        Ok(
            match self
                .packager
                .create_response(Request::parse(path, query)?)?
            {
                Response::Pending => None,
                Response::Content { pieces, .. } => Some(pieces.concat()),
            },
        )
    }

    pub fn fetch_text(&self, url: &str) -> String {
        String::from_utf8(self.fetch(url).unwrap().expect("the playlist is ready")).unwrap()
    }

    pub fn list_segments(&self, track_index: usize) -> Vec<&Segment> {
        let entries = self.segments.range((track_index, 0)..(track_index + 1, 0));
        entries.map(|(_, segment)| segment).collect()
    }

    pub fn measure_duration(&self, track_index: usize) -> f64 {
        let segments = self.list_segments(track_index).into_iter();
        segments.map(|segment| segment.duration).sum()
    }

    fn reload_playlists(&mut self) {
        for index in 0..4 {
            if let Ok(Some(text)) = self.fetch(&format!("/hls/{index}/media.m3u8")) {
                self.check_playlist(index, &String::from_utf8(text).unwrap());
            }
        }
    }

    fn check_playlist(&mut self, index: usize, text: &str) {
        let targets = (
            parse_number(text, "#EXT-X-TARGETDURATION:"),
            parse_number(text, "PART-TARGET="),
        );
        assert_eq!(*self.targets.get_or_insert(targets), targets);
        let mut sequence_number = parse_number(text, "#EXT-X-MEDIA-SEQUENCE:") as u64;
        let mut segment = Segment {
            discontinuity_number: parse_number(text, "#EXT-X-DISCONTINUITY-SEQUENCE:") as u64,
            ..Segment::default()
        };
        let mut parts = Vec::new();
        for line in text.lines() {
            let (tag, value) = line.split_once(':').unwrap_or((line, ""));
            let uri = value.split('"').nth(1).unwrap_or(line);
            let url = format!("/hls/{index}/{uri}");
            match tag {
                "#EXT-X-DISCONTINUITY" => segment.discontinuity_number += 1,
                "#EXT-X-GAP" => segment.is_gap = true,
                "#EXT-X-MAP" => segment.init_uri = url,
                "#EXT-X-PROGRAM-DATE-TIME" => {
                    assert!(*value >= *segment.date, "{text}");
                    value.clone_into(&mut segment.date);
                }
                "#EXTINF" => segment.duration = parse_number(line, ":"),
                "#EXT-X-PRELOAD-HINT" => {
                    assert_eq!(self.fetch(&url), Ok(None));
                    self.hints
                        .insert(url, (sequence_number, segment.discontinuity_number));
                }
                "#EXT-X-PART" => {
                    assert!(parse_number(line, "DURATION=") <= targets.1, "{text}");
                    if let Some(numbers) = self
                        .hints
                        .remove(&url)
                        .filter(|_| !line.ends_with("GAP=YES"))
                    {
                        assert_eq!(
                            numbers,
                            (sequence_number, segment.discontinuity_number),
                            "{url} was hinted in another segment or period"
                        );
                    }
                    parts.push((line, url));
                }
                _ if line.starts_with('#') => {}
                _ => {
                    assert!(segment.duration.round() <= targets.0, "{text}");
                    self.check_segment((index, sequence_number), &url, &segment, &parts);
                    (sequence_number, segment.is_gap) = (sequence_number + 1, false);
                    parts.clear();
                }
            }
        }
    }

    fn check_segment(
        &mut self,
        key: (usize, u64),
        url: &str,
        segment: &Segment,
        parts: &[(&str, String)],
    ) {
        let mut segment = segment.clone();
        if let Some(known) = self.segments.get(&key) {
            segment.file.clone_from(&known.file);
            return assert!(segment == *known, "{url} has changed");
        }
        let min_duration = 0.85 * self.targets.unwrap().1;
        for (line, _) in parts.iter().rev().skip(1) {
            assert!(line.ends_with("GAP=YES") || parse_number(line, "DURATION=") >= min_duration);
        }
        if segment.is_gap {
            assert_eq!(self.fetch(url), Err(RequestError::NotFound));
        } else {
            let fetch_file = |url: &str| self.fetch(url).unwrap().unwrap();
            let fragments = fetch_file(url);
            let part_files = Vec::from_iter(parts.iter().map(|(_, url)| fetch_file(url)));
            assert!(parts.is_empty() || part_files.concat() == fragments);
            segment.file = [fetch_file(&segment.init_uri), fragments].concat();
        }
        self.segments.insert(key, segment);
    }
}

impl Segment {
    /// Returns the decoding time of the first sample in seconds.
    pub fn read_start_time(&self) -> f64 {
        let time = u64::from_be_bytes(self.read_field(b"tfdt", 4));
        time as f64 / f64::from(u32::from_be_bytes(self.read_field(b"mdhd", 12)))
    }

    pub fn starts_with_keyframe(&self) -> bool {
        self.read_field(b"trun", 20) == [2, 0, 0, 0]
    }

    fn read_field<const SIZE: usize>(&self, box_type: &[u8; 4], offset: usize) -> [u8; SIZE] {
        let start = self.file.windows(4).position(|bytes| bytes == box_type);
        let body = &self.file[start.expect("the box is present") + 4..];
        *body[offset..].first_chunk().unwrap()
    }
}

/// Returns the number after the first `prefix` in `text`.
pub fn parse_number(text: &str, prefix: &str) -> f64 {
    let (_, rest) = text.split_once(prefix).expect(prefix);
    rest.split([',', '"', '\n'])
        .next()
        .unwrap()
        .parse()
        .unwrap()
}
