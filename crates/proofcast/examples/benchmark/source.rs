//! The benchmark's stream: the demo clip (2 s GOP), filled unevenly with fresh random packets.

use std::io;
use std::sync::OnceLock;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use proofcast_media::{DEMO_CLIP, PACKET_SIZE, Packet, split_packets};
use proofcast_proto::CHUNK_SIZE;
use rand::Rng;

/// Properties of the demo clip.
const FRAME_INTERVAL: Duration = Duration::from_millis(40);
const VIDEO_PID: u16 = 0x100;

/// A packet header with a PID that the clip's tables do not list, so that decoders ignore it.
const FILLER_HEADER: [u8; 4] = [0x47, 0x02, 0x00, 0x10];

pub struct Source {
    pub bytes: Vec<u8>,
    frame_offsets: Vec<usize>,
    frame_send_times: Vec<OnceLock<Instant>>,
}

impl Source {
    /// Each frame gets between 0 and 2 times the mean count of filler packets.
    pub fn generate(bitrate_kbps: u32, duration: Duration) -> Self {
        let clip_frame_count = count_frames(DEMO_CLIP);
        let frame_size = (f64::from(bitrate_kbps) * 125.0 * FRAME_INTERVAL.as_secs_f64()) as usize;
        let max_filler_count = (2 * frame_size.saturating_sub(DEMO_CLIP.len() / clip_frame_count))
            .div_ceil(PACKET_SIZE);
        let loop_count = duration.div_duration_f64(FRAME_INTERVAL) as usize / clip_frame_count + 1;
        let mut random = rand::rng();
        let (mut bytes, mut frame_offsets) = (Vec::new(), vec![0]);
        for packet in (0..loop_count).flat_map(|_| split_packets(DEMO_CLIP)) {
            bytes.extend(packet.as_bytes());
            if is_frame_start(packet) {
                for _ in 0..random.random_range(0..=max_filler_count) {
                    let mut payload = [0; PACKET_SIZE - FILLER_HEADER.len()];
                    random.fill(&mut payload);
                    bytes.extend(FILLER_HEADER.into_iter().chain(payload));
                }
                frame_offsets.push(bytes.len());
            }
        }
        Self {
            bytes,
            frame_send_times: vec![OnceLock::new(); frame_offsets.len()],
            frame_offsets,
        }
    }

    /// Sends the whole stream in real time, a frame at a time as an encoder does.
    pub fn send_chunks(&self, mut send_chunk: impl FnMut(&[u8]) -> io::Result<()>) -> Result<()> {
        let mut deadline = Instant::now();
        for (offsets, send_time) in self.frame_offsets.windows(2).zip(&self.frame_send_times) {
            send_time.get_or_init(Instant::now);
            for chunk in self.bytes[offsets[0]..offsets[1]].chunks(CHUNK_SIZE) {
                send_chunk(chunk)?;
            }
            deadline += FRAME_INTERVAL;
            sleep(deadline.saturating_duration_since(Instant::now()));
        }
        Ok(())
    }

    /// Returns when the frame that holds the byte at `offset` was sent.
    pub fn get_send_time(&self, offset: usize) -> Option<Instant> {
        let frame_index = self.frame_offsets.partition_point(|start| *start <= offset) - 1;
        self.frame_send_times[frame_index].get().copied()
    }

    /// Returns the offset of `output`, which must be one contiguous part of the stream.
    pub fn verify_output(&self, output: &[u8]) -> Result<usize> {
        let count_equal_packets = |offset: usize| {
            let expected = self.bytes[offset..].chunks(PACKET_SIZE);
            expected
                .zip(output.chunks(PACKET_SIZE))
                .take_while(|(left, right)| left == right)
                .count()
        };
        let offsets = (0..self.bytes.len()).step_by(PACKET_SIZE);
        let offset = offsets
            .max_by_key(|offset| count_equal_packets(*offset))
            .unwrap_or(0);
        let equal_size = count_equal_packets(offset) * PACKET_SIZE;
        ensure!(
            equal_size == output.len(),
            "a player's output of {} bytes differs from the source at byte {equal_size}",
            output.len()
        );
        Ok(offset)
    }
}

/// Returns how many video frames start in `bytes`.
pub fn count_frames(bytes: &[u8]) -> usize {
    split_packets(bytes)
        .filter(|packet| is_frame_start(*packet))
        .count()
}

fn is_frame_start(packet: Packet) -> bool {
    packet.pid() == VIDEO_PID && packet.is_unit_start()
}
