# Importing an old journal

The frozen fold has since been [replaced](smaller-control-plane.md#the-old-journals) by a replay through today's state.

## The problem

Journal formats 1 to 5 hold history, from which the loader guessed what the operator wanted. Format 6 holds the intent.
No old record maps to a new one, since the intent depends on the whole history.

## Options

| Option | Why not, or why |
|---|---|
| Keep the old records in today's fold | The guesses would stay in the loader for ever |
| Start from a gateway's assignment, as `recover` does | It lacks the history, the kept plans and the way back, and needs an operator |
| Read the old snapshot | The four releases have snapshot formats 3, 5, 6 and 11, and a journal of under 2,000 entries has none |
| **Freeze the old fold, run it once, and write its result** | About 1,200 lines that never change |

Smaller choices:

- **The old entries move to `old_journal`.** Replay then needs no boundary, and nothing is deleted.
- **The fold runs before the claim.** PostgreSQL ends a transaction that idles for seconds. The claim reads only what came since.
- **The new entries end at the old journal's last number.** Had they followed it, an old journal that lacked fewer entries than the
  import writes (one for each node, and three more) would have passed the nodes' marks.
- **One lineage for all names.** An old cluster had one succession whatever its models were called, which is what `load --replace` means now.
- **The import starts nothing by itself.** The design takes `good` from the standing load. But with nothing under way, a retired
  `good` would restart on a cluster that its operator had emptied. So a retired load is `good` only behind a pending load, or if a
  restoration was owed.
- **A rejected standing load leads to its rollback,** not to nothing as the design had it. If a load over an unfinished rollback then
  fails, the rollback's weights come back, as they would have without an upgrade.
- **Only a doubt halts.** The old `lost` flag stayed set until the next load, months after a journal had caught up. It only makes the
  numbers jump.

## Checks

- 600 runs of 0.7.0's simulator gave journals with 22,941 commits. At each, the frozen fold's standing load and default of rollback equal
  0.7.0's own, and at about a fifth of them every kept field was compared too.
- 5,556 of those states, differing in shape, were imported: rings, placements, moves and drains were equal. 1,311 with a change under way
  then ran under today's loader. All came to rest on one generation, none lost its last ring, and none started rejected weights.
- 0.5.0, 0.6.0, 325b3d3 and 0.7.0 ran on SQLite and on PostgreSQL, and today's `up` took over their folders.
  So it did with SmolLM2-135M from 0.5.0 and 0.7.0: the same text came under a new generation, and old keys and ids got 410.

## What was wrong

Both were in the first commit that was numbered 0.6.0, and only folders that it really wrote showed them.

- Its ledger had flags at two places in arrays where later commits keep other things, under the same format number. The ledger read as damaged.
- Two of its plan's defaults differed, so `up` did not know its own plan, and loaded it over the weights that had replaced it.
