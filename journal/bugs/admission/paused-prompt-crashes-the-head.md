# A prompt that was paused in mid-step crashed the head

An independent tester, which is a model, found it (`ring`: `turn-pauses-own-prompt-and-kills-the-head.py`). It came from two fixes of this release,
[one](pressed-prompts-keep-the-cache.md) and [the other](turn-takes-another-tenants-share.md), and no release has it.

**How it showed.** With two tenants in a full cache and no fault, the head's agent exited, and all nine requests ended in `stalled`.

**Cause.** A step walks a copy of the pressed sessions. Since they can be paused, one may lose its room to another before the walk reaches it. With rows in flight it still
looked started, and was served although it had left its queue.

**Fix.** The walk skips a session that is no longer pressed. Random mixes of tenants had missed it, on one stage and also on two to four with broken links, so their passing proves little here.

**Test.** `test_a_prompt_that_a_turn_pauses_sends_no_more_rows_in_that_step`.

**Cost.** One lookup for each pressed session in a step, which was not measured.
