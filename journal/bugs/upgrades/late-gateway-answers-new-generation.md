# A gateway of the last release answered a new generation with other prompts

Found by an independent tester, a model: part `clients`, script `old-gateway-answers-a-new-generation-differently.py`.

**How it showed.** With one gateway not yet upgraded, `load` succeeded. A chat with thinking off then had 24 prompt tokens
there and 30 at the others, and another answer.

**Cause.** The version of the rules was only in the pin's arithmetic, which hosts compare and gateways do not.

**Fix.** Every release's gateway compares the digest of `config.json`, so a new pin's now names the version too. A gateway
that lacks it cannot load the tokenizer. The load then fails by that gateway's name, and one that joins later answers nothing.

**Test.** `test_a_gateway_that_lacks_a_generation_s_rules_refuses_it`.

**Cost.** Comparisons of two pins must leave the mark out, which I first forgot. A generation that bfb9cbd loaded
has no mark, so an older gateway still answers it by its own rules.
