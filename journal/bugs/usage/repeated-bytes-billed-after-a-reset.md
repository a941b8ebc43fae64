# Bytes that TCP had sent twice billed others that never left

**Found by** `test_a_client_that_is_far_behind_is_billed_little_of_a_joined_piece`, which failed once under load. An independent reviewer, a model, traced it.

**How it showed.** A client that hung up was billed 1,380 tokens, and had got 1,284.

**Cause.** At a reset the transport forgets its own buffer, so the bill is capped by the kernel's count of bytes sent. That count includes retransmissions.

**Wrong guess.** I blamed a race in the test, and changed its helper. The race was real, but the failure went on.

**Fix.** The count leaves retransmitted bytes out, and is never below what was acknowledged.

**Test.** `test_bytes_that_were_sent_twice_bill_no_others_after_a_reset` fails without it. Over real sockets under load, 12 of 462 runs billed about 96 tokens too many before, and none of 477 after.

**Cost.** Eight more bytes from a call that was made anyway. Not timed.
