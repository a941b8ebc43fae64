# A lost journal lost a move that had only begun

What was left of `bugs/store/lost-journal-loses-history.md`.

**How it showed.** `load --amend --no-wait` or `replace` began a move, and the journal was lost or restored before the new host had
loaded. The stages stayed where they were.

**Cause.** Hosts remembered the next placement, but a stale memory of a move that was called off looked the same, so none was believed.

**Fix.** `loader/lost_moves.py`. The ring's hosts and the gateways remember how the operator's last move of it stands, with a time,
and the latest word holds. It is under the seal, which nodes of every release store. The move begins again once the journal has caught
up, or lacks only the hosts that the move leaves, and the hosts of the next placement have reported. Otherwise it fails at its
deadline, in the history. A `load` or an amendment of that generation ends the wait. A backup's move that was called off since is dropped.

**Rejected.** To begin it at the first memory. A move with a node unheard raises the placement's number, which would overrule a
later placement that only absent nodes know.

**Tests.** `tests/loader/test_lost_moves.py`. On real processes, a move finished 3 s after `recover`.

**Cost.** The new host loads the stages again. Gateways get an assignment when such a move begins or is called off. A snapshot's
format is 9. A call-off that no remaining node had heard is lost with the journal, like such an `undrain`.
