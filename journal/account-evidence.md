# What links a forger to an account, when an edge may lie

## Problem
A proof names a key, and anyone can make a key and forge with it. So whoever can link a key to an account can have that account banned. An edge holds the placement secret, and had four ways:

| Way | How |
|---|---|
| Its own ban record | It named the account. |
| An account seal | The thief makes one, and reports its own forgery as a viewer to an honest core node. |
| A waiting pass | It replaced the ticket, so an honest core node admitted the thief under the victim's account. |
| A move token, or a replicated member | The same, without a join |

Only the first is a message to the core. Checking just that would have left the other three.

## Decision
No ban takes its account from a member table. Each member has `AccountEvidence`, and `RecordSet::verify_account` is the only step from evidence to an account.

- A seal's key follows from the splitter's own key. Core nodes share theirs through the store, so a seal still opens after its host is lost. The processes of a new site share one key.
- An edge keeps each member's ticket, replicates it, and submits it with the proof. The core verifies it, without its expiry, because a session outlasts that.
- A seal of a revoked key counts only if the own group has admitted that member. The first version refused them all, so after a key rotation no earlier member's account was banned; an existing test found that.
- A waiting pass now excuses only the expiry of a ticket that is otherwise valid.
- A move token carries the seal, which the new group passes on unopened.

## The wrong guess: the accused's signature on its ticket
That was the plan, and it adds nothing. The thief's accused is a key of its own, which signs whatever ticket the thief has seen. It would have cost each join 55 us.
No check at the time of the ban can help, because the thief can also join a core node with that ticket. A ticket must be useless to whoever sees it, or never be seen:

| Option | Verdict |
|---|---|
| A claim that binds the ticket to the viewer's key | Built, as `proofcast_peer_id`. The login service must add it. |
| Refusing unbound tickets at an edge | It would lock out every existing login service. |
| The viewer encrypts its ticket to a core node, which returns a seal | Not built. It closes the gap with ordinary tickets, and edges would need no ticket keys. Each join would take a round trip to the core and about 150 us there (an estimate), so 1.5 cores at 10,000 joins a second, off the main thread. The viewer would need a core certificate before its join. |

## The account pass
The gap was closed later. A viewer learns from the TLS handshake that its splitter has an edge's key, and withholds an unbound ticket. The edge redirects it to a core node,
which verifies the ticket, signs the account for the viewer's key, and redirects it as usual.

| Option | Verdict |
|---|---|
| The encrypted ticket above | A join would wait for another node, and the viewer would need a core certificate first. |
| A proof of knowledge of the ticket's signature | It needs no core, but a primitive for each algorithm that no library offers. |
| Binding a ticket to the first key that uses it | The thief sees it first. |
| A pass from a core node | Built. Every step is an existing redirect. A first join costs one or two more connections, one of them at the core; bound tickets avoid that. The rate of such joins was not measured. |

- An edge's key admits nobody by an unbound ticket. Otherwise a forger would present one on purpose, and its account could not be banned.
- An edge with a splitter's key signs a pass itself as its evidence, so the core accepts no unbound ticket from anyone. The record tests that submitted one now submit a pass.
- A pass fits a move token, so an account's ban now outlasts the loss of its edge group.
- A pass lasts 5 minutes whatever the ticket's expiry, so a ticket can admit its own viewer that much longer.

## An edge's name
A certificate can name a group (`--group`). Dialing the claimed address back would need no new certificate, but a core node could then be made to dial anywhere.
A key without a group, which is the default, cannot take the name of a running edge or add a member to a configured group. It can take the name of a stopped edge.

## Cost
An edge holds a ticket for each member, and for 10 minutes after it leaves: about 120 MB for 200,000 tickets of 600 bytes (computed).

## A recorded epoch
No statement in a welcome had a wall time. The sealer now signs each block's number with its Unix time, and a viewer checks that in a welcome under an edge's certificate.

| Option | Verdict |
|---|---|
| The wall time of the epoch's start, in its description | It dates every manifest at no cost, but one wrong clock at the start would lock viewers out for the whole epoch. |
| A nonce that the sealer signs | It needs no clock, but a round trip to the sealer for each join. |
| The role in the welcome's generation alone | The first version. A thief could attach a core node's recorded generation, so the viewer now compares it with the key of the TLS connection. |
| The check in every welcome | A viewer whose clock is 30 s fast could join nowhere. A core node's key can sign any stream anyway, so its welcome is exempt. |
