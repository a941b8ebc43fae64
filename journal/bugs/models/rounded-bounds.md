# A number's bound above 2^53 was rounded outwards

An independent tester, a model, suspected this in the part `clients`. It had no script.

llguidance takes bounds as floats, and the nearest float may lie outside the bound, so values just past it were
allowed. Bounds are now rounded inwards. `test_a_bound_that_no_float_holds_is_not_rounded_outwards` shows it. Cost:
the few values between such a bound and the next float cannot be written.
