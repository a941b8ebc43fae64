# Prefill pauses between layers

## The problem

A step could not be interrupted, so every stage forecast the next round's first microbatch, and started only prefill
that would end before it. The forecast was a round old. With hosts stopped for 9% of the time, a reload at 3,850
tokens/s was 53% good. A prototype with pauses and a self-clocked head reached 83%.

## The back end's call

| Option | Verdict |
|---|---|
| `run(batches, layers)`, called once for each layer | The stand-in would pass over each row eight times, and the stage would have to know what a back end keeps between layers |
| A callback between layers, in which the stage runs the decode step | Another generation's step runs in another process, so the first must really return |
| **An optional generator, `run_by_layer`** | Its frame is the paused state, dropping it cancels the step, and a back end without it just does not pause |

The first two were rejected on paper. A Llama slice goes pass by pass, and layer by layer within a pass of 256 rows,
which is the order of a whole run. Layer by layer over all passes would be wrong: two sequences of one step may use the
same block in turn. The stand-in pays its delay layer by layer, each from the moment that it begins, so a stalled host
catches nothing up. Its arithmetic is spread over those delays batch by batch.

## What a pause could have broken

- **Seals.** A step stamps its blocks before it computes them. That was safe because a step always finished, or its
  process died and the blocks were verified. A step that is paused at the last stage when its epoch ends would have left
  half-written blocks that every stage vouches for, and so wrong answers. A pause now takes the seals away.
- **The sampler** forgets its orders at the end of each step, so the slice attaches them again before it samples.
- **Rows** wait in the back end's own memory for as long as the pause lasts, so they have a checksum meanwhile.
- **Usage** is recorded after the last layer, so a dropped step bills nothing at that stage.
- **The lease.** The first version checked it when a turn began and ended. One simulator seed in 1,500 paused a host
  between two layers, and saw the next layer start 0.56 s after the ring should have been silent. No output left.

## Alone, it loses

Under the timed rounds, pauses failed five scenes of the model ring that had passed. An overloaded ring ran 18,300
rows/s where the scene asks for 18,750. That agrees with the prototype's 56% against 64%. The gain needs the
self-clocked head.

A ring of 48 stages of two layers fell to 19% good. The guess had been that steps under 6 ms are not worth pausing, but
a microbatch waited behind one at every stage. With a limit of 3 ms the scene passed.
