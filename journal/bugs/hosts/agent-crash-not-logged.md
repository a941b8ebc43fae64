# An agent that crashed in a callback logged nothing

An independent tester, which is a model, found it beside [a crash](../admission/paused-prompt-crashes-the-head.md) (`ring`: `turn-pauses-own-prompt-and-kills-the-head.py`).

**Cause.** A thread writes the log, and the agent exited as soon as it had queued the traceback.

**Fix.** It flushes the log first.

**Test.** `test_the_cause_of_a_crash_in_a_callback_reaches_the_log`.

**Cost.** Such an exit takes up to a second longer if nobody reads the log. The event loop runs nothing meanwhile.
