# A key that the store and its gateway both lost got a second answer

It was a stated limit of 0.8.0, which a review by a model listed as a bug.

**How it showed.** After both disks were lost and the gateway was forgotten, a resend was a new request.

**Cause.** 0.8.0 had given up the further copies that 0.7.0 kept.

**Fix.** The loader sends each bound key to a second gateway, on another machine if it can, which logs it with its own.
Nobody waits for that copy. A cluster with one gateway still has the bug.

**Tests.** `test_a_key_that_is_lost_with_the_store_and_its_gateway_comes_back_from_another`, and as an expected failure
`test_a_lone_gateway_s_key_gets_no_second_answer_when_both_disks_are_lost`.

**Options that were not built.** Refusing unknown keys for the rest of the day after `forget` would always hold, but
leaves the operator no way to end that outage. Copies on hosts would let an agent's credential put keys in the store.

**Cost.** Key logs are twice as large.
