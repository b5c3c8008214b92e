# Receive-only members

A forger that rejoined with new keys got its address refused, and with it every later viewer behind the same carrier NAT.

| Option | Result |
|---|---|
| Refuse the address | Bounds the ban store, but punishes viewers without a proof |
| Admit everyone as before | The ban store grows without bound |
| Admit newcomers as receive-only | Chosen. Viewers drop their content unread, so they cause no ban. |

`forger_behind_carrier_nat` now has 100% error-free seconds. An identity that has just relayed stays accountable to the address that it relayed from,
or it could escape a proof by rejoining from an indebted one.

Left: the lab's checker counts an unsolicited forgery of a receive-only member as a missed expulsion, although no viewer reads it.
