# A proof banned the key and spared the account

Found by a model tester. A report that first reached a restarted splitter, or another group, banned only the key. The same ticket was admitted with a new key.

## Cause

A proof names a key. Only the member table, in memory, linked a key to its account.

Invariant: whoever holds a proof can name the account under which the key forged.

## Fix

Each roster entry of a stream with tickets has an `AccountSeal`: the account under ChaCha20-Poly1305, with a key derived from the placement secret and the peer ID.
A report returns it, and any splitter of the stream opens it. Two seals of one account cannot be linked. A later report with a seal and a valid proof adds the account
to a known ban, so a colluder gains nothing by reporting first without one. Seals are trailing data, which release 2dee207 ignores.

## Other options and limits

- Reading the ticket at the banned key's next join: the forger would choose the account, or never return.
- Writing admissions to the spool does not reach another group. Writing them to the store costs a write per join and fails in an outage.

A report from an older viewer has no seal, and still depends on the member table.

## Tests

`ban_retention::ban_covers_the_account_after_every_member_table_is_lost`.

## Cost

With tickets, a roster entry takes 113 bytes in place of 56, so a full mesh is sent half as fast. Each entry in memory grows by 57 bytes.
