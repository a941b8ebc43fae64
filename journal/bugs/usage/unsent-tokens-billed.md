# Tokens that never left the gateway's machine were billed

It was a part of a known limit.

**How it showed.** A client that stopped reading and then hung up was billed for all that waited in the gateway's socket. In the test it
got 5 tokens and was billed 55 or 65.

**Cause.** A token counted once it was written to the connection, and the ledger takes no count back.

**Fix.** No count needs taking back. The count that outlives a kill is still raised before each write, since the kernel goes on sending
after one. But the ledger hears of a running answer only as far as the kernel has sent it. When the connection ends first, the rest is
discarded by a reset and not billed. On processes, a client that had 32 tokens of over 1,000 was billed 33.

**Test.** `test_tokens_that_the_kernel_never_sent_are_not_billed`.

**Wrong guesses.** A client that the gateway dropped was not billed too much if it read later: the kernel went on sending. And my first
version trusted the transport's count of its own buffer, which billed one more piece after a reset.

**Cost.** One system call in 64 sends, and one for each running answer at a checkpoint. I did not measure it. A dropped client now gets a reset.

**Still open.** Little: see [bugs/usage/unsent-ends-billed.md](unsent-ends-billed.md).
