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

## Roster deltas
Sending each change at once costs 500 TLS records per join; with forgers rejoining, an estimated 1.6 of the 5 stream copies that
0.99 offload allows. Each member is instead visited twice a second, staggered, so some teammates know a newcomer within
milliseconds. Control traffic measures 0.8 copies on match_night.
