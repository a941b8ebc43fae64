# The host tier counted a place twice if one order named it twice

A model, as tester, found it by reading (`cache`, a lead). The count of held blocks could drift, and the tier then refuse spills.

**Cause and fix.** Spills and drops counted moves. They now count distinct places.

**Test.** `test_a_place_that_one_order_names_twice_is_counted_once`. **Cost.** One sort for each order.
