# A key gets 410 if its gateway died between binding and answering (open)

Impossible to fix. **Found by** earlier reviews, by models. It is what remains of [an older bug](unanswered-key-gets-410.md).

**How it shows.** The store binds a key, and its gateway dies before any token leaves. After a reload, the retry gets 410.

**Cause.** Take two runs. In one the gateway's machine dies just before it writes the first token to the socket, and in the other just
after. Every disk and every other node is the same in both, and so is the resend, which has only the key and the body.
Freeing the key is right in the first. In the second it gives one key two answers, against the promise of the same answer or a refusal.

**Fix.** None. A note of "sent" before the write leaves the same gap after the note. One after the write frees keys that were answered.
Only the client knows what it got, and it says so by taking a new key. The 410 is a refusal, which the promise allows.

**Test.** `test_a_key_whose_gateway_died_before_answering_is_free_after_a_reload` is expected to fail.
