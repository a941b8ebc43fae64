# Memory that changed under a running stage gave a wrong answer

**Found** in the manual's own limits. A test wrote into a running stage's cache, and the next answer differed from the
reference.

**Cause.** Checksums were read only when a stage started on kept memory. An earlier note held that checking at each use was
pointless, since bytes can change between the check and the use. That is so only for a check before the use.

**Fix.** No output leaves a stage, and no block is sealed, until all that the step read has passed a checksum. If one fails, the
stage ends, starts on fresh memory, and its streams are replayed.

| Memory | Checked |
|---|---|
| Weights | All of them, after each step |
| Blocks that the step only reads; for Llama, every earlier block of each sequence | After the step |
| A block that the step continues | Before it, against a checksum that the last step left |
| A batch's table, rows and attachment | Before the step, against 24 bits that the stage before or the head's agent wrote. That spans both hosts' shared memory and the link |

**Tests.** `tests/agent/test_damage.py`, and `test_memory_that_changes_under_a_running_stage_changes_no_answer` on real processes.

**Cost.** One stage's step, without the stand-in's delay, on 3 cores of a busy machine. Each is the median of one run, in ms.

| Slice | Step | Before | After |
|---|---|---|---|
| Stand-in, 8 layers | 1 row | 0.04 | 0.11 |
| | 70 streams, for which the brief's device takes 10.8 | 0.30 | 0.53 |
| SmolLM2-135M, 12 layers, 85 MB | 256 rows of a prompt | 87 | 99 |
| | 1 stream | 4.3 | 9.0 |
| | 16 streams of 256 tokens | 10.8 | 25.0 |

So the real model decodes at about half its speed: a decode step is little more than one read of its weights and cache, and
now has two. With the weights checked on one thread, one stream took 12.9 ms, so they are checked in parts on several.

One host's share of the brief's ring still carries 800 sessions: `ringserve bench streams --stages 2 --layers 16`, twice each, gave 4,271
and 4,337 tokens/s before, and 4,272 and 4,341 after, with no failure. Its two stages took 0.27 cores before, and 0.34 to 0.37 after.
[The whole ring](../../measurements/cost-of-the-fixes.md#800-streams-with-the-checks-of-memory) runs 1 to 2% fewer rows, for about 20% more CPU time.

**Not chosen.** Sealing the weights' memory against writes is free, but does nothing about a bad chip. Checking in the
background lets a wrong token leave first.

**What no checksum can cover.**

- Values in the middle of a step. (A block in the step that writes it was [covered later](damage-in-open-block-was-sealed.md).) No right value is known yet. That is 0.3 ms of each
  step on the stand-in, and all of a step for the real model's scratch rows. Only computing twice would cover it.
- Bytes that change and change back within one step.
- Code, and private memory: a gateway's or head's tokens, a sampler's state, the rotary table.
- One damaged batch in 17 million passes its 24 bits, which are all that an older release carries unread.
- Batches from a stage of an older release, a plug-in's own memory, and earlier blocks of a plug-in with no `earlier_blocks`.
