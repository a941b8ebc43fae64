# Three formats took invalid text

An independent tester, a model, suspected this from the code, in the part `models`. It had no script.

`uri` took any authority, `hostname` any length, and `duration` fractions and gaps, which RFC 3339 lacks. The
patterns were approximations, and now follow their standards. In the other direction, `email` now takes quoted names
and IPv6 addresses, and `time` a leap second in UTC.

Test: `test_a_format_is_as_its_standard_has_it`. Cost: a model that means `PT2.5S`, which pydantic would read, must
write something else.
