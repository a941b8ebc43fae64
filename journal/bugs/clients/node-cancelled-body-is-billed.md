# A body that a Node caller cancelled ran on, and was billed

Found by an independent tester, a model: part `clients`, script `node-cancelled-body-is-billed.py`.

**Cause.** Cancelling ended the generator of `examples/resuming.mjs`, but not its request.

**Fix.** A cancelled body and the caller's signal both abort the request, and forbid a resend.

**Test.** `test_a_caller_that_leaves_a_stream_closes_its_connection`, with Node and a mock gateway.

**Cost.** None.
