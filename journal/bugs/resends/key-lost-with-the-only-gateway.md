# A key that was lost with the store and the only gateway got a second answer

A known limit, listed when the round began.

**How it showed.** The disks of the loader and of the one gateway were wiped. After `recover`, a newer generation
answered a resend.

**Cause.** Only gateways kept copies.

**Fix.** While fewer than three gateways are linked, the first three hosts by name log each key too, with the gateways' own
code. The loader asks for their logs only after a known loss. So a stolen host credential binds no key at other times, and no
agent sends a loader of an earlier release a message that it does not know. Refusing every unknown key for a day was
rejected, as before: that is an outage for every client that sends keys.

**Test.** `test_a_key_has_one_answer_when_the_store_is_lost_with_the_only_gateway` in `tests/faults/test_disks.py`.

**Cost.** Three more small messages for each keyed request, and 57 bytes on three hosts for 25 hours.

**Left.** Keys from before the upgrade are on no host, and a host that is away is not waited for. If every copy is lost,
nothing tells a resend from a new request: `test_a_key_has_one_answer_when_the_store_is_lost_with_every_copy` is expected to fail.
