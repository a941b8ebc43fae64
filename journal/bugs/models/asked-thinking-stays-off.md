# Thinking that was asked for stayed off

Found by an independent tester, a model: part `models`, script `asked-thinking-stays-off.py`.

**How it showed.** With a template whose only switch is `reasoning_effort`, `/v1/messages` gave no thinking.

**Cause.** Neither the effort `default` nor `none` reached the template.

**Fix.** A probe finds a degree that such a template accepts. If its default is to think, it is now given `none` to turn that off.

**Tests.** `test_thinking_goes_on_and_off_where_an_effort_is_the_only_switch`.

**What failed.** I looked for `none` among the template's parsed strings, which missed one in a list. The source is searched instead.
