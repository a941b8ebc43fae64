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
run again. A test fails each of its 11 writes in turn.

Links that are open are not checked again, because closing a link that carries rows ends its ring's
epoch. So rotation after a leak must be followed by restarts, as the manual says.
