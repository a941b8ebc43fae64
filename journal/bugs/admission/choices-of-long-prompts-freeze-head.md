# Choices of a long cached prompt froze the head

Found by an independent tester, a model: `ring`, `choices-of-long-prompts-move-the-head.py`.

240 requests for 16 choices of 120,000 cached tokens had the head moved back and forth, and none finished. Each choice copied the prompt twice, walked its
7,500 blocks three times, and kept two lists of that length for the garbage collector. All of a step's choices opened at once, and admission saw no rows.

- Choices share their digests, the last prefix found is remembered, and blocks are an array. The mirror ages a shared prefix once.
- One event opens or starts at most 256 sessions, or a million tokens of them (`head/effort.py`). Unopened choices keep their seats.
- Admission counts the copies that remain, 4 bytes a token, against 1 GiB.
- A handover no longer lists every unused block, which froze a head with 2^30 `cache_rows`.

The script had no move, and all 241 requests finished in 125 s, some after a 429.

Tests: `tests/head/test_busy_heads.py`. The first version failed on prompts shorter than a block, which the existing tests of choices caught.

**Cost.** A tenant alone may have 134 million tokens in further choices, which is 4,096 of the default context, but only about 1,100 of 120,000 tokens.
Sharing the tokens too would lift that. It was not tried, since every step reads them.
