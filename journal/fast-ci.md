# A test run that uses the machine

**Problem.** `.ci/run` took 29 minutes on 32 cores and kept under 3 of them busy. Its steps ran in sequence, and a mutex let one real-process test run at a time.
On 32 cores it also failed: each shard takes 6 descriptors, so 16 shards did not fit the 64 that one test allows. The default shard count now leaves three quarters of the limit to the rest,
and a limit that is too low gets an error with the number that is needed.

| Change | Gain |
|---|---|
| nextest in place of the mutex. A real-process test counts as 2 cores, so 2 cores still run one at a time. | All 1,157 Rust tests took 310 s, of which one simulation took 247 s at the lowest priority |
| A network namespace for each test on sockets | No port can collide, which a random choice had only made unlikely |
| Each Python and browser file is a step, and steps run side by side from 16 cores | The longest Python file takes 38 s, and the longest browser file about 160 s |
| Linters in a target directory of their own | They no longer wait for the build's lock |

Those figures are from a machine with a load average of 30 to 80 from other work. Tests in virtual time run at the lowest priority and start first, so they take what the real-time tests leave idle.

**What failed.** In a namespace with only loopback, no tab relayed: Chromium gathers ICE candidates only on the interface of the default route. The browser tests now get a route that ends in their namespace.

**Not chosen.** One scheduler for everything, with the Python and browser files as nextest tests. No test could then start before the browser package is built, which is the longest build.

**Replaced test.** `scaled_down_copy_of_every_scenario_passes` became one test for each file in `crates/proofcast-lab/tests/scenarios.rs`, with the same limits and exceptions.

**Result.** With 1,400 Rust tests and the new browser, HLS and platform checks, `.ci/run` takes 407 s in a fresh clone and 276 s with its builds cached, on 32 cores that had other work. It was not run on 2 cores.
