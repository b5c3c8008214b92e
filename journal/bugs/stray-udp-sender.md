# A stray UDP sender is relayed while the encoder stalls (SEC-13, open)

Known from [the design of the sender filter](../foreign-feeds.md#two-udp-senders). After 400 ms of silence from the encoder, another sender from an allowed address is signed and relayed.

## Cause

A restarted encoder has a new port, and plain UDP carries no identity. Until the first sender returns, a stray one that starts during its stall produces the same input as a restart.

## Options, none built

| Option | Objection |
|---|---|
| Keep the first sender's address and port | Every restart of the encoder ends the broadcast. |
| Bar a sender that has overlapped the current one | Covers only strays that started earlier, and blacks out a replacement encoder that is started before the old one stops. |
| Compare tables and PIDs | Two encoders with default settings have the same ones. |
| Hold the new sender for longer | Moves the limit to a longer stall, and delays each restart beyond the 500 ms after which a standby's feed is used. |

No filter can pass both tests: up to the encoder's return, the schedule of the expected failure is that of a restart, which must be relayed after 400 ms. Each change of sender is now logged.

SRT with a passphrase gives the encoder an identity.

## Test

`stray_sender_is_rejected_during_a_stall_of_the_encoder` is expected to fail.
