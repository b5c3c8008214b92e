#!/bin/sh
# Generates the two renditions of the clip that `proofcast demo` repeats. Needs ffmpeg with libx264 and drawtext.
#
# Three properties make the clip loop cleanly:
# - 8 s is exactly 200 video frames and 375 AAC frames (374 and the encoder's priming frame).
# - The first packet of each PID has discontinuity_indicator set, so demuxers accept the jump in
#   the continuity counters.
# - There are no B-frames, so no frame is reordered across the loop point.
set -eu
cd "$(dirname "$0")/.."

title="drawtext=text=Proofcast:font=Sans:fontsize=56:fontcolor=white"
title="$title:box=1:boxcolor=black@0.7:boxborderw=18:x=(w-tw)/2:y=(h-th)/2"
tone="sine=frequency=220:beep_factor=2:sample_rate=48000,volume=0.2"
tone="$tone,atrim=end_sample=$((374 * 1024))"

# Usage: encode_clip PATH SIZE KBPS
# The tone is delayed by the priming frame, so that no audio precedes the first keyframe.
encode_clip() {
    ffmpeg -hide_banner -loglevel error -y \
        -f lavfi -i "testsrc2=size=640x360:rate=25:duration=8,$title,scale=$2" \
        -f lavfi -i "$tone" \
        -c:v libx264 -preset slow -profile:v main -pix_fmt yuv420p -threads 1 \
        -b:v "$3k" -maxrate "$3k" -bufsize "$(($3 / 2))k" -g 50 -sc_threshold 0 -bf 0 \
        -af asetpts=PTS+1024 -c:a aac -b:a 48k \
        -bitexact -metadata service_provider=Proofcast -metadata service_name=Demo \
        -f mpegts -mpegts_flags initial_discontinuity -pcr_period 40 -pes_payload_size 0 \
        "$1"
}

encode_clip crates/proofcast-media/assets/demo.ts 640x360 700
encode_clip crates/proofcast/src/demo/low.ts 320x180 120
