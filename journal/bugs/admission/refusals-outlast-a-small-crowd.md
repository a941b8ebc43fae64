# Refusals went on for four minutes after a small crowd

It was a known issue: see `decisions/overloads-end.md`.

Over 5 s, the fall from 45 clients to 30 is within chance, so the overload awaited its timed lift. Requests are now also counted in spells of 10 s. Three
spells that average a tenth below the calmest one before the last lift, and beyond chance, lift the overload.

The first version counted the overload's first spell too. That had 73 requests, for 111 with the crowd and 82 after it, since most clients were still queued.

Test: `test_refusals_end_soon_after_a_small_crowd`.

**Cost.** A lasting overload may be lifted once more by chance, which makes a few seconds' prompts late. A fall of under a tenth still awaits the timed lift.
