# Two rings passed a prompt to and fro for ever

Independent testers, which are models, found it (`stress`: `two-rings-never-refuse.py`). Each ring took the
prompt, and refused it after `queue_s`.

**Cause.** The gateway counted the rings that had refused, and two never make three.

**Fix.** It counts refusals, and tries no other ring once `queue_s` has passed since the first was asked.

**Test.** `test_a_prompt_that_rings_take_and_then_refuse_is_not_passed_round_for_ever`. Cost: a late refusal
is final, though another ring might have had room.

**Later.** A tester of the fix, also a model, showed an older bug beside it (`three-refusals-hide-free-rings.py`): with
eight rings, a tenant with a `sessions` limit got 429 while some were free. Such a tenant's request may now be refused
once for each ring. Test: `test_a_tenant_at_its_own_limit_on_some_rings_is_offered_to_all_the_others`.
