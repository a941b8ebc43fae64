# An abandoned `load` call replaced a later load

Found by an independent tester, a model: `abandoned-call-overrides-a-later-load.py`.

**How it showed.** Step 2's source was down, and its call got a 504 and was never repeated. Step 3 was loaded and complete. When
step 2's source returned, step 2 was saved, and served from then on.

**Cause.** Loads took effect in the order in which their weights had been read. Nothing ended the reading of a call that
nobody waited for.

**Fix.** A `Save` says how long ago its call began, and the intent keeps when the latest calls began. `rollout/order.py`
refuses a load that a later load, promotion or rollback has overtaken. A later change of the plan alone does not overtake
a load of weights alone. The API also kills the reading of a forsaken call. That frees its place among the token's 16 calls,
even on a hung file system.

Noting the newest generation before reading, as was suggested, would refuse the later of two calls whenever the earlier
one is saved first. A ticket from the loader would be exact, but `ringserve load` would need a loader before it could report a
mistake in the plan. An age needs no round trip, and is wrong only by the request's time on the wire.

**Tests.** `test_a_call_that_a_later_one_has_overtaken_is_refused` and the two after it, and
`test_a_forsaken_call_stops_reading_and_leaves_no_password_on_disk`.

**Cost.** An operator whose plan takes longer to read than the time between a trainer's checkpoints needs `--force` or `--manifest`.
