# A tab with a ticket cannot follow a takeover while all gateways are down

**Open, and not attempted.** A model noted it while fixing [the same fault without tickets](cache-without-gateways.md).

**Cause.** Block keys depend on the epoch's key, and only a splitter hands them out. A tab reaches splitters only through gateways.

**Why it stays.** Tickets exist so that a viewer which no splitter vouches for stops: one that has left or is banned decrypts at most 512 further blocks. The cache cannot tell such a viewer from a tab without a gateway, so that tab must stop within 6 to 86 s even without a takeover.
The successor could publish its first keys under its predecessor's. That would only postpone the stop by those seconds, would need a new field in the live document, and would give a banned viewer 512 more blocks at each takeover.

**Test.** The expected failure `web/test/known_bugs/ticketed_tab_misses_takeover_without_gateways.js`.
