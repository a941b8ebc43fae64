# Text that the gateway held back and dropped was billed

Independent testers, which are models, found it (`bills`: `held-text-billed-never-sent.py`): 1,215 tokens
sent, 4,250 billed.

**Cause.** The bill was the core's count of tokens made, while the site held a blocked client's text and
dropped it at an error.

**Fix.** `gateway/reply.py` writes in pieces of about 16 KiB, and `gateway/bills.py` holds every count,
running ones too, to the pieces written. `completed` is booked with the last piece. A cut unstreamed body is
billed by the share of its text that was written.

**Test.** `test_text_that_was_held_back_is_not_billed_when_the_stream_fails`. The testers' script can no
longer reach its check: it waits for a report of 4,000 tokens while its client reads nothing, and the ledger
never lowers a count. It was run with that wait on rows instead.

**Cost.** Not measured.
