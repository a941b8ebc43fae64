# A smaller control plane

## The problem

The source had to end the round no larger than it began. The loader, the ledger, the protocol, the log, the migrations and
the keys had 30,000 lines, and the aim was 2,000 fewer, with no documented feature gone, no commit or bill at risk, and
every old store opening whole. The guess was that the one log had left whole mechanisms idle.

**That guess was wrong, and the aim was missed by almost half.** Only the migrations had slack. `vulture` found no unused
function, a search for fields that nothing reads found none that could go, and `duplicates` found no repeated logic
outside `migrate`. The lines that the quick tests never run are error paths, or belong to fault tests.

## What was cut

| Cut | Lines | What changes for users |
|---|---|---|
| Journals of 0.7.0 and earlier replay through today's `State` and intent | −880 | See below |
| Old ledgers convert with the ledger's own structs | −60 | Nothing. Every stored export is the same |
| An upgrade takes old key logs from gateways only, and does not track which recovery awaited whom | −63 | Within a day of `recover`, unknown keys are refused for the rest of that day, as they are after one now |
| Old stores open through `system/sql.py` | −50 | One error's wording |
| The reconciler asks each load's checks directly, a node keeps its status whole, and two waits and one append are written once | −48 | Nothing |

About 250 docstrings were rewritten to say what the thing is or returns before they say why.

### The old journals

[The first import](importing-old-journals.md) froze 0.7.0's structs, its fold and its guesses about rollbacks. It held that no
old record maps to a new one. But most records are unchanged, and today's `State` must replay those for ever anyway. The rest
map to *commands*: a saved load is `intent.load`, `hold` or `roll_back`, and a completed one is `settle`. The price is that
`migrate` depends on live code again. The stores that each release really wrote, in `tests/`, show when a change breaks one.

Both imports were run on 750 journals that 0.7.0 wrote: 450 from its simulator, and 300 from random commands and faults on its
loader. They were compared at 18,263 commits. Rings, placements, moves, nodes, runs, tombstones, drains and numbers were always
equal. The differences are where today's rules differ from 0.7.0's:

- A load that was superseded before all its rings served is no longer what a later failure returns to.
- A rollback that has not failed is carried out, though a later load superseded it and then failed.
- A withdrawn canary that still drains shows a share of 0, and a superseded amendment is undone.
- A journal that only awaited idempotency keys no longer starts halted. The key store's own doubt covers that.

The comparison also flagged each case in which the new intent names weights that 0.7.0 held to be rolled back or unloaded. The
first draft had such cases in 10 journals, since it let any load that still served outlive a failed rollback. One kind is left: the
operator has unloaded the rollback itself, and the older load is all that serves.

## What stays, and why

| Mechanism | Lines | Why it stays |
|---|---|---|
| Undoing a canary's amendment | 39 | Cut and put back. It reopens [a fixed bug](../bugs/loads/canary-amendment-is-never-undone.md): a canary with a mistyped ring fails when it is promoted |
| `head_memo`, vouching nodes, etcd's dated term | About 170 | They decide whether generation numbers jump. Never jumping reuses a number after one machine's snapshot is restored. Always jumping gives ten-digit numbers after every restart |
| Marks and signed tombstones | 350 | The log repairs one old disk. Only a mark shows that most copies went back, and only a signed tombstone carries an `unload` that has no copy yet |
| `handover` | 54 | Without it an `unload` that exited with 0 can stay undone under another leader |
| The check of old marks at an upgrade | About 400 | An upgrade is when stores are copied and restored. Halting on every copied store would need an operator each time |
| `spared` | 130 | Keeping all details while a written-off log may come would hold 35 days of requests, where this holds one |
| `rewind` | 110 | Waiting out a clock that was a year fast would stop bills for a year |
| `returns` | 70 | It is the only other record of the last stage's rows, so one lost disk would lose counts |
| `usage/earlier` | 370 | Old nodes' logs may arrive at any time, and converted ledgers still hold old details, so no conversion can replace it |
| `ways_back` | 150 | Each function keeps rolled-back or unloaded weights from starting again under another generation |
| The head's health rules, and hosts' baselines | 120 | Without them an overload spends the standby, or a new leader takes a slow host for normal. See [sick hosts](sick-hosts.md) |
| `status`'s symptoms and troubles | 300 | They overlap in cause and not in output. Each kind is documented, and alerts name them |
| The ledger's fork beside its restart | 22 | Always starting a new interpreter would slow each loader's start |

These sizes are estimates, but for the first. The next large cut is a product decision: to stop opening stores from before
0.11.0, and have those users upgrade through 0.13.0. That would remove `migrate`, about 1,600 lines.

## A bug that the simulator found meanwhile

Standbys are derived, and a host that stood in for one generation of a ring counted as a returned host for the others. That also
held for a host that an operator had replaced, so a ring with no standby moved back onto it (seed 373104065738). Each ring now
remembers the hosts that an operator has moved it off.
