# Pacing a flushed backlog

## Problem
An encoder that stalls for 5 s and then flushes at ten times its rate delivers 16.7 Mbit in 0.55 s. The splitter sealed at three times
the measured input rate, which the flush itself had raised, so at 20 Mb/s. That overflowed 12 Mb/s downlinks, whose viewers then
requested what was still in their own queue.

## Options
| Seal rate | `flushed_stall`: error-free seconds, three seeds | Offload |
|---|---|---|
| Three times the decayed input rate | 0.988, 0.989, 0.988 | 0.957 |
| **Three times the sustained rate, or the lowest rate that seals every byte within 60% of the deadline** | 1, 0.9994, 1 | 0.986 |

A lower fixed cap was not an option, because streams of 20 Mb/s are supported. The sustained rate is the minimum of three 500 ms windows.
A median of five shorter ones was rejected on paper: this flush spans three of them. The price is that a step up in bitrate looks like
a flush for 1.5 s, during which bytes can wait up to 1.2 s.

## The limit
A stall of 8 s, flushed the same way, needs more than 12 Mb/s on the wire however it is paced within the first 60% of the deadline.
In a full team those links get 78% of the chunks on time (`limits/long_flushed_stall.toml`).
