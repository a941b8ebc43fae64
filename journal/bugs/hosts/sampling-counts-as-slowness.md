# Plain traffic got a healthy last host moved

**Found by** an independent tester, a model: part `models`, `chat-traffic-uses-up-standby.py` and
`schema-traffic-uses-up-standby.py`.

**How it showed.** On a real model, traffic changed from long prompts to chats. The last stage then took "2.3 times as
long as it did", and its host gave way to the standby.

**Cause.** A step's cost was taken to depend on its rows alone. The last stage also computes logits, masks and samples,
only for some rows, and no other host does. So a change in the mix singled it out.

**Fix.** The back end times that work apart. The schedule still learns from whole steps, and the evidence of slowness
and of stutters from the layers alone.

**Test.** `test_sampling_counts_for_the_schedule_and_not_against_the_host`. Both scripts pass. They show the bug
only on cores that are otherwise quiet, so the first was run there on the old code, which failed, and on the new.

**Cost.** A host that is slow only at sampling is not moved. A plug-in's slice must set `sampling_s` to gain from this.
