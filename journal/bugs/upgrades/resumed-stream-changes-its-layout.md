# A stream that moved between the releases lost a log probability, or repeated its ids

Found by an independent tester, a model: `resume-across-releases-breaks-token-ids.py` and `soak-resumes-across-releases.py`. [An earlier fix](../clients/logprobs-do-not-pair-with-ids.md) caused it.

**Invariant.** A resumed stream has exactly the rest of its answer, or is refused.

**How it showed.** A gateway of 0.14.0 began a stream with `return_token_ids`, and a new one resumed it. With a stop string it had 11 ids and 10 log probabilities.
Under Node's stream helper it had 44 ids for 40 tokens. With several choices, that helper could also lose a finish reason or the usage.

**Cause.** A resume encodes the answer again and skips what the client has. The two releases put these things in different events, and an event id did not say whose it was.

**Fix.** `api/layouts.py` lists the differences. Where one matters, an event id has a `t` before its checksum. An id without it gets the rest in 0.14.0's layout, and 0.14.0 refuses one with it.

**Tests.** `tests/choices/test_layouts.py`. The first script passes. Of the soak's 5,467 resumes, it still flags one: of two choices, the one that ended on 0.14.0 lacked the restated `message` that the other got.
Each choice was one release's.

**Cost.** Such a stream cannot move from a new gateway to one of 0.14.0, and gets a 400. That needs `return_token_ids` with Node's stream helper, or with `logprobs` and a stop string or hidden thinking.
For either helper it can also hold for a cut within one write, which used to lose the first token's text under Python's. Marking every id with `return_token_ids` was simpler, but would have refused trainers' plain rollouts too.
