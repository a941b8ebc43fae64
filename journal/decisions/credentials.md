# Rotating credentials

Credentials must rotate with no outage, on machines that get the new files at different times. These
options were weighed by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Keep the authority's key, and issue new certificates | The old ones stay valid, so it also needs revocation lists. The key is a standing secret that mints operators. |
| Short-lived certificates | A wrong clock, or a loader that is down for long, would stop serving. |
| Push new credentials over the links | A thief with a live link is handed the replacement. |
| A new authority each time, in three steps | Chosen. It costs three rounds of copying files. |

Two steps are too few. If a machine presents the new certificate as soon as it trusts the new
authority, a machine that is one step behind refuses it. With prepare, switch and finish, any two
machines one step apart trust each other, which a test checks for each pair by a real handshake.

The step is worked out from the files and not from a counter, so a command that is cut short can be
run again. A test fails each of its 14 writes in turn.

## Open links

At first, open links were not checked again, so a rotation after a leak had to be followed by restarts.

| Option | Why not |
|---|---|
| Close the old links, one at a time | A link between a gateway and a head, or back to the head, takes its sessions with it. A ring would replay every conversation several times over, which at full load is an outage. |
| Prove the new key inside the old connection | Python's `ssl` has no channel binding for TLS 1.3, so someone with the old keys could sit in the middle and relay the proof. |
| Move the link to a new connection | Chosen. Each end writes a marker as its last word on the old connection, and reads the new one only after the other's. The code above the link sees nothing. |

The dialler renews whenever its own files change, so the listener never has to ask. The listener only
cuts a link that has been untrusted for five checks, which leaves `rotate --all` time to be noticed.

Links for rows do the same between two batches, but the sender waits for the old connection to close
before it uses the new one. That costs a round trip, and keeps two reading threads from racing.

Testing that found an older fault. A test of cut links sometimes replayed nothing: its logs showed that
the cut broke no link for rows, so they had not gone through the relay. A sender that was told a new
address during its TLS handshake stayed on the old one, because `wrap_socket` detaches the socket that
`interrupt` knows. The sender now checks the address after the handshake.

## Credentials for one name

The authority's key used to be dropped once it had signed, which left no way to issue a credential for
a host that is added later. Making each role's credential an intermediate authority would have let an
agent mint an operator for any node that does not check the chain. So the key is now kept, in the one
folder that holds the operator's and the loader's keys anyway. It is replaced in each rotation.

## HTTPS

A listening socket's `SSLContext` cannot be swapped, and loading a pair of files into it again would
leave it broken if they do not match. So its SNI callback, which OpenSSL calls for every client, hands
each connection the newest context that loaded whole.
