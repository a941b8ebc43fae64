# A link that stalled in a relay was never dialled again

An independent tester, which is a model, found it (`ring`: `stalled-link-is-never-redialled.py`). The ring stayed down, while `check --hosts` passed.

**Cause.** A stall was known only by TCP's unanswered retransmissions, and a relay's kernel acknowledges everything. Plain silence was taken for a
paused host, whose link must be kept.

**Fix.** Both ends of a link for sessions, rows or a ring write a beat every 2 s, which also says whether the other's arrive. When beats stop, the
dialler makes a whole handshake beside the link. A paused host cannot finish one. If it does finish, and the link stays silent, the link is replaced.
Pulses could not serve, since a dialler often hears none on its own link.

**Test.** `test_a_link_that_stalls_in_a_relay_is_dialled_again`, from a host, from a gateway, and in one direction.

**Cost.** Two markers in the framing, a small packet each way every 2 s, and a waiting connection to a paused host every 12 s for each link.
With a standby, the takeover can still come first.
