# Following the manual literally

The tests drive the product through their own harness, so several commands in the manual had never run. Each
was typed as printed, in a network namespace.

| Step | Result |
|---|---|
| The operator guide's feed for two splitters | **Failed.** ffmpeg's `tee:` protocol refuses `udp`. With `-protocol_whitelist tee,udp`, the first guess, it opens and then fails on a write with an I/O error. The `tee` muxer works, and its two outputs were identical over 10 s. |
| HTTPS input from a private authority | **Impossible**, by reading: only the bundled Mozilla roots were trusted. See below. |
| `watch --play` with mpv and with VLC, null outputs | Both show a picture, and the viewer exits with them. |
| systemd units | `systemd-analyze verify` passes and the drop-in applies. Both command lines run as an unprivileged user. They have not run under systemd, so the sandbox settings are untested. |
| The runbook's install | The store URL has to change before the first start, and was explained after it. No step installed a monitor, and the unit's file names differed from the guide's. |
| `sqlite3 .restore` under live splitters | The ban and the epoch counter were written back. |
| `bans list` with a config whose SQLite file is absent | Creates the file and prints an empty list. That is right after `init`, so it stays, and the runbook warns of the file's owner. |
| 80 variants of the config, link, key, ticket and scenario files, as editors save them | 65 gave the same result, and 15 invalid ones an error. None was misread. |

## Trust for HTTPS input

A `ca_file` parameter cannot go in the URL, whose query belongs to the origin. The system's trust store needs no
option of ours, follows its updates, and honors `SSL_CERT_FILE`.

This also showed that `ureq` compiled `aws-lc-sys` as its TLS provider, beside the `ring` that the splitter's own
TLS and the tickets use. Both HTTP clients now name `ring`. They lose post-quantum key exchange and P-521
certificates; every cold build loses a large C library. The saving was not timed.
