# A flipped bit in a paused step's blocks, or in the rotary table, gave wrong answers

Found by two models, as testers: `ring`, `damage-in-a-pause-goes-unseen.py`, and `cache`, `damaged-rotary-table-goes-unseen.py`.

Both answers had status 200, and their blocks were sealed, so the wrong rows outlived a restart.

**Cause.** The stand-in's blocks were summed only after a step's last layer, which can be hundreds of milliseconds after it wrote them.
A stage's constants had no checksum at all: [an earlier entry](memory-changes-under-a-stage.md) wrongly listed them as beyond one.

**Fix.** This is all that a stage reads. The rows in bold are new.

| Memory | Checked |
|---|---|
| Weights, embeddings, earlier blocks and their seals, the host tier | As before |
| A batch's table and attachment | Before the step, **and after it**, since no stage follows the last |
| **A background step's rows, tables, seals and early tokens** | Summed after each layer, and checked before the next. That was only in a pause, and left out the back end's own copies |
| **The blocks that such a step has written** | The same, unless the back end checks them itself, as both Llama engines do |
| **Tokens that wait for the device's time, or for a lease** | Before they leave |
| **The rotary table** | The step's positions, after the step |
| **The native kernel's steps and sizes** | Before and after each call |
| **Tokens' texts** | Each when it is read, and all when a grammar's process is given them |
| **The sampler's weights and special tokens** | After each sampling |
| **A session's options, penalties and thinking** | Summed after each token, and checked before the next |

What remains is values in the middle of a layer, code, the interpreter's own variables, and the grammar library's state.

**Not chosen.** Summing a Llama's written blocks after each layer would read all layers' entries once for each layer, and its own
checksums already cover them.

**Test.** `test_a_flipped_bit_anywhere_in_a_stage_stops_it_or_changes_nothing` follows references from the stage's core, and flips bits in
each array that it finds: between steps, between layers and in a pause, for the stand-in and both engines.

**Cost.** Processor time of one step in ms, with no device delay, on a busy machine. Each figure is a median, from three alternating runs.

| Slice | Step | Before | After |
|---|---|---|---|
| Stand-in, 8 layers | 1 row | 0.045, 0.047, 0.050 | 0.066, 0.045, 0.034 |
| | 300 rows, with a pause after each layer | 1.49, 1.89, 1.54 | 1.86, 1.77, 1.61 |
| Native, 3 layers of width 576 | 1 row | 2.9, 1.8, 2.0 | 2.7, 2.4, 1.5 |
| | 300 rows, with a pause after each layer | 82, 84, 74 | 91, 79, 78 |

The differences are within the noise. The largest seems to be the stand-in's, at about 15 µs a layer, which falls within its delay.
