# The C library and other platforms

**Problem.** An app in Kotlin or Swift could not embed the viewer, which needed a Tokio runtime, and no setting could change while it ran.

| Decision | Options, and why |
|---|---|
| Where the logic is | `BackgroundViewer` and `PlaybackController` in `proofcast-node`. The C crate only converts arguments, so Rust apps get the same abilities. |
| Arguments, not an options struct | A zeroed struct would mean an upload cap of 0, and each new field would change its size. |
| The status is JSON, with the state as an enum | A struct would freeze about 30 fields. |
| The name | The package is `proofcast-c` and its library `proofcast`, which gives `libproofcast.so` beside the binary. Only the documentation clashes, so it is off. |
| A new cap replaces the uplink's estimator | It is the state of a viewer that started with that cap, so no second path exists. The next ping carries the new rate, and the splitter plans its turns from that. |
| A change of network keeps the UDP socket | A wildcard socket follows the new route. Phones report changes that alter nothing, and a new port would cost a new mesh each time. TCP connections are replaced, because they would hang. |
| `SIGPIPE` is blocked on the viewer's thread | Rust's `main` ignores that signal, but a C program does not, and a vectored write to a player that has gone raises it. |
| Android uses Mozilla's roots | The platform's verifier panics unless the app initializes it through JNI and ships a Kotlin class. Only the HTTP cache uses it, and blocks are verified anyway. Read, not run. |

**A change of network.** The C example ran in a network namespace whose address changed three times. Media resumed after:

| Path | Reported | Not reported |
|---|---|---|
| UDP | 0.13 to 0.24 s | 0.40 to 0.46 s |
| TLS | 0.34 to 0.36 s | 1.9 to 2.0 s, with 32 chunks skipped |

**Size.** Cargo unifies the features of a workspace build, but the linker drops the splitter: the stripped library has 6.6 MB and no SQLite.

**Type checks.** iOS needed `nix` 0.32. Compiling `ring` and BLAKE3 for four targets needs clang and each platform's C headers, and would check
only those crates' own C. Replacing the one build script and turning off the other's C needs neither. The check took 127 s from nothing, with the download, on a busy machine.
