# A class such as `[\s-']` was refused

Found by an independent tester, a model: part `t-clients`, `class-with-space-and-hyphen.py`.

**How it showed.** The pattern got 400 for a bad range.

**Cause.** The hyphen made a range with the last character of `\s`.

**Fix.** A hyphen there is escaped.

**Test.** `test_a_hyphen_after_white_space_in_a_class_is_itself`.

**Cost.** Only under version 5 of the rules, so a running generation needs a new load.
