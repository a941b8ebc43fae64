# Llama's templates showed an assistant's greeting as the user's words

A lead of an independent tester, a model: part `models`.

**How it showed.** With tools, a greeting or a second system message came out as the user's first turn.

**Cause.** These templates put the tools into the first message after the system's, whatever its role. The check for lost text ignores roles.

**Fix.** A probe finds such a template. It then gets the chat in strict turns, which begin with an empty one of the user.

**Tests.** `test_a_conversation_has_one_prompt_by_every_api_and_shares_it_with_no_other` changes each answer's role, and expects another prompt.
