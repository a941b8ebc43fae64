# Answers that take turns on a slow ring pause for many minutes

Open. It is what is left of [bugs/admission/silences-without-bound.md](silences-without-bound.md). An independent tester, a model, measured it
(`admission`, `gaps_lead.py`), and a reviewer, also a model, found that its test had been weakened until it passed.

In a model of a ring of 50 rows/s with a cache of 8,000 rows, four answers of 7,000 tokens all finish, with gaps of up to 900 s between tokens.

**Cause.** Only one of them fits, and computing one again takes 140 s. A round of turns therefore takes longer than the longest
silence, however short each turn is. Turns of one token were [tried](turns-thrash.md), and then the answers hardly advanced.

**Why the head cannot refuse them early.** Four requests that end after 5 tokens and four that run to their `max_tokens` of 7,000 look the
same when they come. The first four must be taken, since a high `max_tokens` costs no room. Once the others have begun they must
finish, so they cannot be ended either.

**The attempt.** The head refused a prompt if, with every answer at its `max_tokens`, the cache would overflow and reading all rows would outlast the
silence. Three of the four were then refused, and the fourth never paused. But the same ring refused 8 of 20 answers of 5 tokens, and a
ring of 12 fast stages with the default cache refused 621 of 900 short chats whose `max_tokens` was 32,000. It refuses none now. That was not kept.

**Tests.** `test_a_slow_ring_takes_no_answers_whose_turns_would_outlast_the_gateways_patience` again asks for gaps under 180 s, and is expected
to fail. `test_answers_that_outgrow_a_slow_rings_cache_all_finish_and_pause_for_a_stated_time` checks that all finish, that no gateway
would end one, and that no gap passes what the manual states.
