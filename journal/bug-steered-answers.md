# A schema's mask steers some valid answers

This was a known issue, and part of it is still open. Quoted and IPv6 e-mail addresses, and leap seconds in UTC, are now
allowed ([bug-loose-formats.md](bug-loose-formats.md)).

- **An unnamed key before the required ones.** I allowed it, and gave SmolLM2 six prompts after which it wants to close an
  object too early. None of the answers ended within 80 tokens, as it made up keys. With the rule, all six ended rightly.
  A mask cannot tell a key that the model meant from one that it was pushed to. The logits could, but an answer must be
  resumable from its tokens alone. So the rule stays.
- **`1.0` as an integer** is written `1`, which is the same value, and the only form that typed clients read. I left it.
- **A leap second with an offset** would need a branch for each of 2,880 offsets. I did not try it.

`test_every_valid_answer_can_be_written` shows the three, and is expected to fail.
