# `--keep-hosts` dropped a ring's only standby

An independent tester, a model, found it (`core`: `keep-hosts-drops-the-only-standby.py`). After two takeovers and two loads, the next
lost host cut the streams while a sound one was idle.

**Cause.** A load gave a lost host's stages to the plan's standby, but `State.replaced` still named the host that had taken them first.

**Fix.** It is brought up to date whenever a wanted ring starts to serve, or moves.

**Test.** `test_keep_hosts_keeps_a_spare_whose_stages_a_plan_gave_to_another_standby` failed without the fix.

**Cost.** None known.
