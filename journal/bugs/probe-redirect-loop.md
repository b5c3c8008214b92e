# A redirect loop between an edge and a core node

Since 79453a04, a newcomer that was once refused as overloaded probed before every attempt. With a ticket without `proofcast_peer_id`, the edge redirected its join to a core node for an account pass, and the core node redirected its probe back, so it never joined.
The viewer now connects if a probe's redirect names an address that has redirected a join of the same search. Test: `probe_redirect_to_the_source_of_a_join_redirect_starts_a_connection`. Cost: a handshake where such a redirect was correct.
