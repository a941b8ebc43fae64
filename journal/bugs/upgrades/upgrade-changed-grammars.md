# An upgraded gateway changed a running generation's grammars

This was a known issue, left over from [bugs/upgrades/upgrade-changed-prompts.md](upgrade-changed-prompts.md).

**How it showed.** On a generation that 0.6.0 had loaded, an old gateway let a model write `PT1.5S` as a `duration`,
and an upgraded one steered it to another answer. The same text could also be a tool call at one and content at the other.

**Cause.** The gateway wrote grammars, and read calls, by its own release's rules, whatever the pin's version was.

**Fix.** A generation of version 1 gets its own grammars again. In 992 combinations of schemas, tools and call formats
they were those of 325b3d3, but for the name of one terminal. Those grammars let some invalid text through, so the gateway
holds back an answer's last piece until it has checked the text against today's grammar and today's reading of calls.
If they disagree, the answer ends in `model_error`. So the generation gives its old answer or an error, and no invalid one.

I thought of refusing every schema whose grammar had changed. That would have refused any `uri`, any `.` in a pattern
and every strict tool, from the upgrade until the next load.

**Tests.** The three `test_an_earlier_release_s_generation_...` in `tests/api/test_turns.py`, and
`test_an_earlier_release_s_answer_ends_well_only_once_it_is_checked`.

**Cost.** Until the next load, such a request compiles two grammars, and its last piece waits for two short processes.
A resend with a schema or strict tool that bfb9cbd first answered gets 422, since that gave such a generation the newer
grammars. Its gateways still do, until they are upgraded. For plug-ins, see [bugs/upgrades/upgrade-changed-plug-in-grammars.md](upgrade-changed-plug-in-grammars.md).
