# NATs without classifying them

## Problem
A relay must know whom it can reach: cone and symmetric NATs, no hairpin, IPv4 beside IPv6, small NAT tables.

## Options
- Classify each NAT through two servers and flag it in the roster. It needs a second address, is wrong for routers that change
  behaviour under load, and says nothing about hairpins or address families. Not built.
- Send bursts only to teammates heard within 32 s, and let the others pull. Chosen: one rule and no classification.

The guess was that symmetric viewers would need standing subscriptions. They do not: they reach the members with open NATs
after a path challenge, and pull the rest. With 15% symmetric and 3% UDP-blocked viewers (40 s, no churn), every class had 100%
error-free seconds, and a symmetric NAT raised p99 by 26 to 168 ms. Subscriptions remain for viewers that reach under a third
of the team, and for `--max-peers`.

A small MTU could be met with smaller chunks for everyone or a second chunk size. Both cost the other 499. Instead a datagram to
or from such a viewer is cut into two authenticated halves.

## NAT entries with `--max-peers`
`--max-peers 8` overflowed a table of 12 entries in one of two runs. The first explanation, the splitter's two entries and two
teammates that rebind, gives exactly 12 and so explains no drop. The cause was in the roster: a teammate that ignored three
greetings stopped counting after 1.2 s, and the next one was greeted, while the router keeps each entry for 30 s. Each vacancy
could thus hold 25 entries. Behind a symmetric NAT, `--max-peers 32` would have tried most of a team of 500.

A greeted teammate now counts for 32 s after its last greeting, and the test asserts zero drops again, with the same table. The
cost is that an unanswered choice is replaced after 33 to 47 s. A viewer that reaches 15% of its team finds nobody in its first
round with a computed probability of 27% at N = 8 and 0.6% at N = 32; the splitter feeds it meanwhile. A further budget of N for
probes would square those figures but double the bound. Not built.

## Roster deltas
Sending each change at once costs 500 TLS records per join; with forgers rejoining, an estimated 1.6 of the 5 stream copies that
0.99 offload allows. Each member is instead visited twice a second, staggered, so some teammates know a newcomer within
milliseconds. Control traffic measures 0.8 copies on match_night.
