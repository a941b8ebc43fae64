# A cut body was billed for more than the piece that had begun

A lead of an independent tester, a model: part `f-gateway`, with no script.

**How it showed.** An unstreamed body that was cut was billed up to 650 bytes ahead of what had left, and the manual says 512.

**Cause.** Each piece's share of the tokens ignored the JSON before the text, and the text's escapes.

**Fix.** The share counts from the text's start, and is of its length as JSON. It is still a share: tokens differ in length.

**Tests.** `test_no_piece_of_a_body_is_billed_for_tokens_that_come_after_it`. `test_a_body_that_left_in_part_is_billed_in_part` now allows 512, not 1,024.

**Cost.** An unstreamed text is encoded once more. I did not measure that.
