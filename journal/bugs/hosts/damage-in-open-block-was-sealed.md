# Damage to the block that a stream was filling got a good checksum

An independent tester, which is a model, found it in [the checks of memory](memory-changes-under-a-stage.md) (`stages`:
`damage-in-open-block-is-sealed.py`, `damage-in-prefill-poisons-the-prefix.py`).

**How it showed.** One bit was flipped at a random moment, in the first row of a Llama stream's last block. 4 flips of 12 gave a wrong
answer, and no stage noticed. The block was then sealed, so the prefix cache, restarts and the mirror trusted it.

**Cause.** A block that a step continues was checked only before the step, since the step changes it. Its new checksum was taken last,
after the checks of weights and other blocks, which are half of a step.

**Fix.** A slice says which row writes each word of a block. The stage copies continued blocks before it checks them, and compares their earlier
rows after the step. Written blocks are summed as soon as the layers have run, and sealed only after the checks. The script now notices 12 flips of 12.

That left the second script, which flips a value that the same step has stored. So each engine keeps what it stored until the step is over, and the
stage compares that with the cache, after it has summed the blocks. My first draft would have taken two probes in one step, which share their slots, for damage.

**Tests.** `test_the_earlier_rows_of_the_block_that_a_step_continues_are_checked` and `test_the_rows_that_a_step_has_just_stored_are_checked`, on both
engines, which lay keys out differently, and `test_a_row_that_changes_while_its_step_is_checked_gets_no_good_checksum`.

**Still open.** Another tester found the same on the stand-in (`record`: `cache-flip-before-seal.py`), and that script still shows it. It stops a stage with no
compute delay at random, and flips the block's running sum, which each step overwrites in place. 2 flips of 7 fell in the layers' run, or between its end and the checksum that now follows at once.
Computing in a private copy would only move the value to memory that is no better covered. `test_a_value_that_changes_while_it_is_computed_changes_no_output` is expected to fail.

**Cost.** For 12 layers of SmolLM2-135M on one core, the copy and comparison take 0.16 ms for one stream and 0.9 ms for 16, of steps of about 9 and 25 ms.
Comparing what was stored takes 0.3 ms for one row, 0.4 for 16 and 2.6 for 256. The native engine has 1 MB more scratch memory for each of those layers.
