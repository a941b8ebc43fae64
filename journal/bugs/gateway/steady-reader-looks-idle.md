# A steady reader of about 2 KB/s is dropped (open)

An independent tester's script (a model's: part `bills`, `stopping-gateway-cuts-billed-answer.py`) got a reset once, under load.

**How it shows.** If tokens reach the client in a burst, as after a gateway's pause of 1.5 s, a reader of 1.8 KB/s is dropped after 60 s. That happened on processes with
SIGTERM and without it, so stopping plays no part. The bills were right to within the piece that had begun: 455 for 454, and 468 for 467.

**Cause.** Linux frees a receive buffer in large pieces, and so can keep its window shut until the client has read all 128 KiB. On plain sockets, a reader of 2 KB/s
acknowledged nothing for 62 to 65 s at a time. Both the gateway's limit and TCP's own are 60 s. With a 4 KiB buffer the longest gap was 3 s.

**Tried.** Smaller segments (`TCP_MAXSEG` of 1,448 and 8,192) left gaps of 62 and 64 s. Nothing else reaches the sender meanwhile, so it cannot tell this client from one
that reads nothing, and that one is promised to be dropped after 60 s. A longer limit, even only while stopping, would break that promise and only move the threshold.

**Test.** `test_a_client_that_reads_less_than_its_own_buffer_in_a_minute_is_kept` is expected to fail.

**Cost.** None, as nothing changed. The manual had said that a client may read as slowly as it likes.
