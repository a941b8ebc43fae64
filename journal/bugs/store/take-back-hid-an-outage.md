# `recover --take-back` did not foretell an outage

Found as a lead by an independent tester, a model, from two runs.

**How it showed.** After a promotion was taken back, requests got 503 until `promote` was repeated.

**Cause.** The promotion had retired the canary's base, which stays retired. A held load serves only its share.

**Fix.** The offer has `held_alone`, and `recover` prints the outage and its remedy before it asks and when it ends. The outage itself stays: to promote from the nodes' memories would make them a source of intent.

**Test.** `test_the_offer_foretells_the_outage_of_a_canary_whose_base_is_retired`.
