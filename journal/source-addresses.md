# The source address of a wildcard socket

## Problem
With the splitter on the central router of the namespace tests, every viewer behind a NAT fell back to TLS
(independent-check.md, finding 3). A wildcard UDP socket takes its source address from the route, and a NAT admits
only the address that the viewer dialled. A secondary or floating address has the same effect. A unit test shows it on
loopback: a datagram to 127.0.0.2 is answered from 127.0.0.1.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Answer each datagram from the address at which it arrived | Turns, expulsions and takeover announcements answer nothing. |
| Always send from the advertised address | Behind a one-to-one NAT that address is not local, and a name can have several. |
| Use the local address of the control connection | A standby has no connection before its takeover. |
| One socket for each local address | It must follow address changes, and still needs a table from member to socket. |
| A table by remote address, filled from authenticated datagrams | A member knows its teammates' addresses. It could spoof one under its own MAC and redirect that entry, or spoof many and fill the table. |
| The same, where the first entry stays | The spoofer can be first at a restarted standby. |
| **One path for each member, and a copy from each local address that any member names for the destination** | |

A spoofer moves only its own path, so the table has at most one entry for each member heard in the last 64 s. It can
cause one more copy of one victim's datagrams from an address that the victim's NAT drops. On a host with one address
it can cause nothing.

Only pings, pongs and greetings that the state machine accepted update the table. Every open path carries one at least
every 14 s, and a member's signals have a replay window, so chunks need no lookup on arrival. Sender threads read the table under a lock that is
never held during a system call.

A viewer does not fix its source toward a splitter: after a move from Wi-Fi to a cable the old address can still exist,
and the route must win. When a splitter's pong arrives at a new local address, the viewer forgets all paths.

`sendmmsg` in `nix` takes one set of control messages for a whole call, so a batch is cut wherever the source changes.
Systems other than Linux and Android still use the route, so a splitter there needs a specific `--listen` address.
