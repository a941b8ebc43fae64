# A trainer could not pair `logprobs` with `token_ids`

Found by an independent tester, a model: `logprobs-do-not-pair-with-token-ids.py` and `stream-helper-keeps-the-first-token-ids.py`.

**Invariant.** Every id that is sent has its log probability, and no client holds some of an answer's ids as if they were all.

**How it showed.** A stop string gave 8 ids and 6 log probabilities. Hidden thinking gave 10 and 6, with the first ones missing. OpenAI's stream
helper for Python gave the whole text with 1 of 25 ids, and by its code the one for Node keeps the last chunk's.

**Cause.** Log probabilities followed the text that is sent, and ids the tokens. The helpers do not join fields that they do not know.

**Fix.** With `return_token_ids`, each token's entry is written at once. The helpers name themselves in a header. The one for Node gets all ids in the
last chunk. The one for Python keeps only what a choice's first chunk has, which cannot be all ids, so that chunk has no `token_ids`. Other streams are
unchanged, since a program may read the field from every chunk.

**Tests.** `test_every_token_id_has_its_log_probability`, `test_each_has_its_log_probability_however_the_answer_ends`, and the two tests of the helpers beside the first.
Both scripts pass.

**Cost.** A helper's stream can have one more event. [0.14.0 cannot resume such a stream](../upgrades/resumed-stream-changes-its-layout.md).
