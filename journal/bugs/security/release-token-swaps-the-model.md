# A `release` token could end its model and serve another

Found by an independent tester, a model: `guards`, `release-token-swaps-the-model.py`.

**How it showed.** An operator had replaced `legacy` by `chat`. A plain `rollback` by the token for `chat` brought `legacy` back.

**Cause.** The token's model chose a lineage, and a lineage spans names.

**Fix.** Such a token's rollback carries `keeps_name`, and the loader refuses weights that served under another name.

**Tests.** `test_a_release_token_cannot_roll_its_model_back_to_one_that_it_replaced`.

**Cost.** None. A leader of 0.14.0 ignores the field.
