# What a loader's earlier keys may say

## Problem

One rotation voided all that the loader's old key had signed. Suppose that an `unload` had no copy, only a gateway heard it,
credentials were rotated, and the loader returned on an old disk. The gateway was turned away, and the unloaded generation
started again. A mark from before a rotation likewise halted nothing. Release 0.10.0 believed the key from before the last rotation.

Such a witness looks exactly like a thief with the old key and a node's current credential. Lost data ranks above that theft.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| State it as a limit | It was so for a while, but a note does not stop the wrong weights |
| Believe the last key, or the last 32 | Some number of rotations still undoes an unload |
| Believe every earlier key from everyone | A leak could never be ended |
| Believe it only for terms before the first that a later key signed | A notice has no term. And a log that goes on from an old copy may number its term below or above the lost ones, so this would hide a true mark |
| Believe it until any term begins under a later key | The witness may be away during that term |
| **Believe it from each name until the log has heard that name under a later key** | Chosen |

## The rule

`loader.pem` keeps every earlier public key, at 77 bytes a rotation. It uses the `dropped key` lines of 0.10.0, so that release's
files need no conversion. A node's news is merged when it joins, and `NodesHeard` follows it in the journal. A log that loses
the news therefore loses that record too, and believes the node again. A cluster that never rotates writes no such record.

An earlier key retires generations and rings, raises numbers, and halts. It moves no stage and opens no ring.

**A wrong guess.** The first version wrote the record only between rotations. An existing test showed that a leaked key then
outlived its rotation if the next one had begun. The record now names both keys in force, and the older one counts.

## Costs

- A thief with a name that has not been heard can still retire and halt, and can use up the numbers. No bound on those was built.
- A node whose only news under an earlier key is a move that the log lacks is still turned away, and `status` names it.
- A machine that takes over a name ends the earlier keys for that name, also if the former machine returns.
- The state keeps one entry for each name that it has heard since the first rotation.

## Tests that changed

`test_after_a_rotation_with_no_loader_a_leaked_key_retires_nothing` demanded the bug, since its thief is the witness above.
`test_an_earlier_key_moves_no_stage_to_a_thief` has what still holds of it. For the same reason, the loader now hears the thief's
node under the new key first in `test_after_one_rotation_a_leaked_loader_s_key_misleads_no_recovery` and
`test_after_two_rotations_a_key_signs_nothing_but_its_old_memories_do_no_harm`. These three promise less than they did.
