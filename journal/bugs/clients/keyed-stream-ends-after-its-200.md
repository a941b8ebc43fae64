# A keyed stream that had waited 40 s ended for good with `store_unavailable`

A tester, a model, read it in the code. `keyed-flex-stream-ends-for-good.py` shows it with a paused loader.

**Cause.** A stream that waits gets its 200 before its key is bound. If the store then fails, the 503 comes as an event. Both transports took that as final, and the caller's own retries end with the 200.

**Fix.** The transports go on after that event, as they do after the 503.

**Test.** `test_a_stream_whose_key_was_not_bound_after_its_200_goes_to_the_other_gateway`, in Python and Node. The script passes.

**Cost.** If the store stays away, the error comes after the transport's tries.
