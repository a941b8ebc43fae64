# The example for Node took its own pause for a gateway's silence

Found by a model that traced one failure of `test_a_stream_goes_on_at_the_other_gateway_after_its_last_whole_event` on crowded cores.

**How it showed.** With Node stopped again and again for up to 0.9 s, 3 of 48 runs of that scene sent one request too many. With stops of up to 0.3 s, none of 48 did.
The scene takes 1 s for silence, and the default is 10 s. The first failure left no output, so that it had this cause is inferred.

**Cause.** `resuming.mjs` used plain timers. After a pause of its process or a blocked loop, they fired before the answer that had come meanwhile was read. So it left a sound gateway.
No text was wrong or lost, but a request with no key and no answer yet would have run twice. The Python transport already discounts its own pauses.

**Fix.** The timers of probes and of a stream's silence count ten steps, and a pause counts as one of them. With the same stops of up to 0.9 s, none of 48 runs then failed.

**Test.** `test_time_in_which_the_caller_blocks_its_own_loop_is_no_silence`, whose two cases fail without the fix.

**Cost.** A process that is starved all the time notices a silent gateway later.
