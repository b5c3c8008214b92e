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

**Tests.** The outside reproduction `tab_chooses_its_address` writes a join of protocol 3, so it is now refused whatever the gateway does, and passes without showing anything.
`web/test/gateway-address.test.js` replaces it with the same client on protocol 4, the same 40 joins and the same limit of 3. It is stricter in two ways: the client that writes its own
introduction must get no admission at all, and an honest client must get one. The client's address comes from a proxy's header instead of a second interface.
