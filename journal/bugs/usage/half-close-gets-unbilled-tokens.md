# A client that closed only its sending half got tokens that were not billed

Found by an independent tester, a model: part `z-gateway`, script `half-close-gets-more-than-billed.py`.

**How it showed.** A client stopped reading, closed its sending half and read again at once. 14 of 20 got more than
was billed, one 150 tokens for 30.

**Cause.** An earlier fix bills only what the kernel has sent when a connection ends, and then resets it. The kernel
goes on sending between that count and the close.

**Fix.** The count is lowered only if the kernel has ended the connection, or the client has read nothing for the
time allowed. Any other client is sent, and billed for, all that was written.

**Test.** `test_a_client_that_closes_only_its_sending_half_is_billed_for_all_that_it_can_read` in
`tests/gateway/test_slow_clients.py`.

**Cost.** One more system call when a client leaves. [A later fix](unsent-ends-billed.md) covers a client that wakes just as it is dropped.
