# A schema's mask steers some valid answers

This was a known issue, and part of it is still open. Quoted and IPv6 e-mail addresses, and leap seconds in UTC, are now
allowed ([bugs/models/loose-formats.md](loose-formats.md)). I tried each of the other three cases on SmolLM2, greedily, with six prompts.
They share a cause: a mask cannot tell a text that the model meant from one that it was pushed into. The logits could, but an
answer must be resumable from its tokens alone.

**A leap second with an offset: fixed.** `15:59:60-08:00` was copied as `15:59:00-08:00`. I first allowed all 2,880 offsets. That
lets every minute have a 60th second, so three of four mistaken times, such as `10:30:65Z`, ran into endless zeros, and the fourth became
`09:15:60+09:16`. Now the offsets are those of time zones, the fraction has at most nine digits, and a `date-time` must be at the end of June or December in UTC.
`test_a_format_is_as_its_standard_has_it` shows it. Generations of earlier releases keep their formats.
Cost: a `date-time` grammar has 6.8 kB, from 2.6, and takes 16 ms to compile, from 5. As a bare `time`, a mistaken `10:59:60Z` now gets the offset `+11:00`.

**An unnamed key before the required ones: two attempts failed.**

- With any number allowed, none of six answers that the model wanted to close too early ended within 80 tokens, as it made up keys.
- With one allowed, the answer went into the key that the client does not read, and the required key got junk, in four of six:
  `{"type": "positive", "label": "I love it"}`, where today's rule gives `{"label": "positive", ...}`.

In three of those six, under either rule, the model spelled a key that it was pushed into with `\u` escapes. That is valid, and the manual
promises every escape, but it wastes tokens. Naming the keys in the prompt is the remedy.

**`1.0` as an integer: the attempt failed.** With `.0` allowed, four of six answers had it, such as `21.0` for 21.5 degrees. The model meant
a fraction, and was pushed to the zero. Typed clients refuse those answers, and the released manual promises them digits only.
A model that does mean `1.0` loses nothing, since `1` is the same value.

Allowing such a token only when it is the model's own choice was weighed, and not built. An answer could still be resumed. But the
point of `21.5` and the key `type` are the model's own choices, so the worst of these results would stay.

`test_every_valid_answer_can_be_written` shows the last two, and is expected to fail.
