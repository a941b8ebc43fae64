# A number near a bound gained a digit

Found by an independent tester, a model: part `t-clients`, `positive-price-gains-a-digit.py` and `quarter-step-loses-half.py`.

**How it showed.** Under `exclusiveMinimum: 0`, `0.50` became `0.505`. With a step of 0.25 too, 0.5 became 0.75.

**Cause.** llguidance bars last zeros next to a bound, and demands them for some steps.

**Fix.** `grammar/decimals.py` writes exact patterns. Steps that are still left to llguidance, such as 97 over a wide range, keep its spellings.

**Test.** `test_just_the_valid_decimals_can_be_written`.

**Cost.** Only under version 5 of the rules, so a running generation needs a new load.
