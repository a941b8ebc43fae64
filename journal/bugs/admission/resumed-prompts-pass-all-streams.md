# After a lost host, one tenant's short prompts stopped every stream

Found by a model, as tester: `stress`, `short-prompts-pass-all-streams-after-a-lost-host.py`.

With 3,500 waiting prompts of 30 tokens, another tenant's streams got no token for 18 to 23 s, even on the healthy ring.

**Cause.** `resumed` meant both "do not refuse" and "go first". Every request of a broken ring is resumed, and any resumed session that
lacked at most 32 rows caught up ahead of all microbatches, with no regard to tenants.

**Fix.** Only an answer that has a token catches up. A resumed prompt takes its tenant's turn.

**Test.** `test_short_prompts_of_a_lost_ring_do_not_pass_another_tenants_streams`. Without the fix, its streams stand still for 6.9 s.

**Cost.** None known.
