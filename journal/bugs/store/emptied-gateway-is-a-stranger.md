# After `recover`, an emptied gateway counted as another machine

Found by seed 27 of `test_a_last_load_converges_and_every_request_is_answered`, once a new kind of entry had shifted its crashes.
A load waited for a `forget` of a former machine that there never was.

**Cause.** A gateway that joins a halt with no memory is the same machine if its address and source are the same. But that was
compared only if `recover` adopted another gateway's assignment, and not if the journal was the newer.

**Fix.** `note_strangers` compares them in both cases. That seed is the test.
