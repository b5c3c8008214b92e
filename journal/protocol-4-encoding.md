# Protocol 4 keeps postcard

**Problem.** postcard has no optional fields. To stay compatible within protocol 3, fields had been appended after seven kinds of message, and two messages had a twin for older builds.
Each needed its own encoder and decoder, and a missing trailer silently became a default.

**Done.** Version 4 has plain fields. Two stored records keep their released trailers: the group record, and the spool's quarantine, which now has its own type so that the wire can change without it.
The splitters' ALPN names the version, because their messages have no version byte and two versions would have misread each other's ban records.
A viewer of 0.2.0 and a splitter of this version, and the reverse, were run against each other: each viewer exits with the version that the splitter speaks.

**Not done: prost.** It was neither built nor measured, for these reasons:

- It buys fields that can be added without a new version. The protocol may change freely until 0.3.0, and the next steps change its meaning, not just its fields.
- Control messages use `SocketAddr`, fixed arrays and enums with data, so each type would need a second, generated one and a fallible conversion.
- Six statements sign a postcard encoding, and four of them are verified by encoding the value again. Protocol Buffers has no canonical form, so they would have to travel as bytes.

Decide again just before 0.3.0 fixes the wire. `Join`, `Welcome`, `Ping` and `Pong` had most of the additions.
