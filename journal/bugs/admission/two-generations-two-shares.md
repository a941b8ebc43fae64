# A tenant with prompts in two generations had two shares of the prefill

An independent tester, which is a model, found it (`stages`: `tenant-in-two-generations-gets-double.py`).

**How it showed.** Beside a canary, tenant a had prompts waiting in both generations, and b in one. b had 34% of the prefill.

**Cause.** Each generation's share was the sum of the weights that wait in it, so a counted twice.

**Fix.** A tenant's weight is split among the generations in which it waits: between the generations, within each one's queue, and in the predicted wait. b now has 49%.

**What failed.** Splitting it only between the generations gave b 37%, since a still had half of the generation that they shared.

**Test.** `test_a_tenant_that_waits_in_two_generations_has_one_share_of_the_prefill` in `tests/head/test_shares.py`.

**Cost.** A pass over the waiting tenants for each prefill step, while there are several generations. It was not measured.
