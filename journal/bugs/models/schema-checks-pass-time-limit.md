# The search for impossible parts had a sound schema refused

Found by an independent tester, a model: part `g-gateway`, script `checks-push-a-schema-past-its-time-limit.py`.
[An earlier fix](impossible-optional-part.md) caused it.

**How it showed.** A schema with 240 strings, each with its own costly pattern and a `maxLength`, got 400 after 8 s. Near the limit, one try failed and the next passed.

**Cause.** A check was charged by its characters, but had a million units of llguidance's fuel, up to 80 ms, however short it was.

**Fix.** A check gets 50,000 units. The first eight that cannot tell get a million. No clock takes part, so all gateways write the same grammar:
the fuel that each of two checks needed was the same, to the unit, in four processes.

**Test.** `test_the_search_for_impossible_parts_has_one_bound_on_its_work`.

**Cost.** That schema's rules take 1.7 s of CPU, against 0.05 s with no checks. Six other schemas of 300 costly patterns took 0.6 to 1.7 s.

**Still open.** After eight intricate strings, an impossible one that is itself intricate stays on offer.
`test_an_intricate_part_that_nothing_fits_is_found_after_other_intricate_ones` is expected to fail.
