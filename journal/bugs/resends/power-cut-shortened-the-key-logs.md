# Key logs that a power cut had shortened passed for whole

Found by an independent tester, a model, in the part `core`, with `power-cut-key-logs-pass-for-whole.py`.

**How it showed.** One power cut cost the loader its disk and both gateways their last keys. A resend got a second answer.

**Cause.** The logs were never synced.

**Fix.** Each batch is synced before its answers leave.

**Test.** `test_a_key_and_its_file_s_name_are_synced`, in one process.

**Cost.** A keyed request waits for one more sync.
