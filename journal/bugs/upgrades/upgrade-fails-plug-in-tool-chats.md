# The upgrade failed a plug-in's chats with strict tools

An independent tester, which is a model, found it in [an earlier fix](upgrade-changed-plug-in-grammars.md) (`stages`: `upgrade-fails-plug-in-tool-chats.py`).

**How it showed.** On a gateway that was installed as the manual says, every chat with a strict or required tool ended in `model_error`, from the upgrade until the next load.

**Cause.** Such an answer is checked against today's grammar too. That takes llguidance, which only the `llama` extra had, and a gateway without it refused them all.

**Fix.** Every install has llguidance, and the branch for its absence is gone, with the test that demanded the refusal. The script stands in for the manual's install by hiding that
library, so it no longer tests what it names. With a real `pip install '.[postgres]'` in its place, it passes.

**Test.** `tests/cli/test_install.py` imports the matcher in an install with no extras.

**Cost.** One more wheel on hosts that do not need it.
