# A start waited for ever for one stalled or paused holder

A model found it, as tester of 0.14.0.

**How it showed.** An emptied loader answered neither `status` nor `unload` after 105 s, beside two sound holders.

**Cause.** A holder that had answered once stayed the source, with no deadline.

**Fix.** A holder whose answer is 3 s late counts as unheard, though its witness still counts. Once an operator has given up the absent copies, it has 21 s, since
dropping a slow copy would then lose records. A holder is asked again a second after its answer, and no longer after its question. Otherwise each slow page would be thrown away.

**Tests.** `test_a_start_on_an_empty_disk_goes_on_without_a_stalled_holder`, `test_a_start_that_needs_a_stalled_holder_names_it`, `test_a_start_ends_however_slow_all_holders_are`.
