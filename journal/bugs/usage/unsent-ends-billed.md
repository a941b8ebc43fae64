# Tokens in the gateway's socket were billed at an answer's end, a kill or a half-close

This was what [bugs/usage/unsent-tokens-billed.md](unsent-tokens-billed.md) left open. An independent tester, a model, found more of it:
part `t-clients`, scripts `unsent-tokens-billed.py` and `half-close-does-not-cancel.py`.

**How it showed.** On processes, a client that read nothing had 13 tokens of 200, and all were billed, whether it hung up,
closed its sending half or the gateway was killed. One that was far behind had 942 and was billed 3,064. A half-close did
not cancel the request of a client that was behind.

**Cause.** The gateway filled the socket with up to 128 KiB, and took an answer for ended once the kernel had it. Text that waited
was joined into pieces of 16 KiB, each billed whole at its first byte.

**Fix.** A connection is blocked for as long as the kernel has anything unsent, so the socket holds one send at most, and
a response ends only when it has left. The end is booked then, and is noted in `/dev/shm` beforehand in case of a kill.

- Each event in a send is counted by itself. The first 512 tokens that wait stay apart, and later ones are joined to about 64 bytes.
- After a half-close the request is cancelled at once, and the socket is kept until its last send has left or the client is dropped.
- A dropped client's socket is made deaf before the count, so a client that wakes just then gets nothing unbilled.
- A slot's count was set to 0 before its entry was rewritten, and was not lowered at a hang-up. A kill at either instant gave a wrong bill.

The same clients are now billed 15 for 15, 19 for 18 after a kill, and 6,196 for 6,186.

**Tests.** In `tests/gateway/test_slow_clients.py`, from `test_a_client_that_closes_only_its_sending_half_is_billed_for_all_that_it_can_read` on.

**What failed.** Blocking early made the bills worse at first, since text was joined sooner: 63 billed for 17 events.
A deaf socket that was closed without a reset left its client waiting.

**Cost.** One `ioctl` for each send, and one more write to `/dev/shm` for each answer. I did not measure them. A slow client's text
waits in the gateway sooner, and a killed gateway's client gets less of it. One that is far behind has more events to read.

**What cannot be fixed.** The count that outlives a kill must be raised before the write or after it, and the kernel sends on with nobody to
watch. So one send, of up to about 16 KiB, is billed though it may never leave. Nor can a sender know what a broken connection had delivered.
A piece that left in part is billed whole, as finer ones would cost memory and events. Each has a test that is expected to fail.

The same holds at the end of a gateway's grace: `test_at_the_end_of_its_grace_a_gateway_bills_only_what_has_left`. There a reset would make the bill exact. I did not
build that, as it would take the error event, or the answer's end, from every slow client that the kernel now serves after the exit.
