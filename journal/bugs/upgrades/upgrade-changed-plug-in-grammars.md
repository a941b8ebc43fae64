# An upgraded gateway changed the grammars of a plug-in's running generation

This was left over from [bugs/upgrades/upgrade-changed-grammars.md](upgrade-changed-grammars.md). I reproduced it on the reference, not on processes.

**How it showed.** Under one pin of a plug-in that takes schemas, this release wrote `23:59:60Z` as a `time`, which earlier ones steer to another answer.

**Cause.** Only the Llama back end put the version of the gateway's rules in its pin.

**Fix.** If a plug-in's tokenizer has `features` with no `version`, the registry adds the version to the pin's arithmetic, and takes it
off before the plug-in sees the pin. A pin with none is of version 1. My first draft did that in a subclass. I dropped it, since a plug-in
whose `verify` calls its own `pin` would have seen the mark.

**Test.** `tests/backends/test_plug_in_rules.py`.

**Cost.** Pinning a plug-in's model also loads its tokenizer. Hosts must be upgraded before the next load of one with `features`. Until
that load, a gateway with no llguidance ends in `model_error` any answer whose grammar has changed, since it cannot check it.

**What no code of this release can do.** bfb9cbd made the same pin as 325b3d3, with other rules, so a generation that it loaded goes back to those of
325b3d3. And an earlier release's gateway compares only what the plug-in does, so it may answer a new generation by its own rules.
