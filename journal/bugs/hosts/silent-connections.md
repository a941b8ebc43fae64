# Connections that said nothing used up a node's files

Independent testers, which are models, found it on HTTPS ports (`clients`: `silent-connections-lock-https.py`,
`silent-connections-lock-loader.py`). On nodes' own ports it was a known limit, which they reproduced
(`stress`: `k35-handshakes-use-up-the-file-limit.py`).

**Cause.** HTTPS connections were counted only after the handshake. Nodes allowed 1,024 handshakes whatever
the file limit, and then made their peers wait. A connection that had sent part of a head, with no key, was
never closed to make room.

**Fix.** HTTP connections are counted at accept, and only one with a tenant's POST is safe from making room.
On a node's port, `protocol/lobby.py` gives unproved connections an eighth of the files, and ends the oldest.

**Test.** `test_silent_connections_make_room_but_one_with_an_answer_does_not`,
`test_strangers_take_only_a_share_of_the_files_and_keep_no_node_out`. Cost: while the lobby is full, a peer
whose handshake takes over 1 s must dial again.
