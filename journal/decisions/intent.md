# One intent and one reconciler

## Problem

The loader kept 18 fields of history for each load (`took_over`, `in_part`, `rejected_by`, `spared`, `served_last` and so on),
and two modules worked out from them what a `rollback` meant and what a failed load owed. Eleven known issues and 86 past
bugs came from there. Two served rejected weights. The rule for undoing a failed amendment had been patched four times, and
its sentence in the manual had five exceptions. Each round of testers found bugs in the last round's fixes.

## Options

| Option | Result |
|---|---|
| Go on patching the inference | Expected failures rose from 36 to 106 over 378 entries |
| Record a set of rejected weights | Not built. It mends two issues, and leaves "what is owed" to be inferred |
| Record the intent whole, and reconcile | Chosen |

## Decision

Each model has one `Intent`: `want`, `good`, `canary`, and three numbers. Commands are pure functions of it (`loader/intent.py`).
`reconcile` looks only at the intent and the rings, and returns one step. The loader applies steps until there is none, all
in one commit, so no node ever hears of a half-made decision. `loader/checks.py` answers the reconciler's questions from the
nodes' reports, and every "no" runs a deadline. A load fails when one of its questions has an error or is overdue.

Decisions that the first sketch left open:

- **Intents are keyed by a lineage, not a name.** `load --replace` gives a model another name, and must be able to fail back
  to the old one. With the old name's target as `good`, that is an ordinary reload.
- **Only an amendment's set of rings can fail.** Limits and standbys hold at once, and a ring that it keeps is not its concern.
  Otherwise adding a ring beside a dead one, or naming a standby for it, would be undone at the deadline.
- **A fall back that disturbed service counts as a rollback.** `load || rollback` must not go two steps back after the loader has
  gone one. But after a load that failed without a trace, `rollback` must still leave the weights that serve. So the fall back
  records which of the two it was.
- **The way back from a swap is a swap,** even if the old plan said overlap. The operator's last word was that devices hold one.
- **The floor rises when a rollback's ring is in service, healthy or not.** Waiting for health would leave a moment, or a
  loader's outage, in which both sets of weights take new requests.
- **Room counts generations, not bytes.** No device states a budget yet, so bytes would be invented. All of it is in
  `loader/room.py`, for rollouts and moves alike.
- **Gateways carry the whole `Standing` under the seal,** packed. `recover` takes it as it is, and merges nothing.

## The exhaustive check

`tests/loader/small_world.py` drives the real `reconcile`, `Room` and commands on three hosts and a standby, with four layouts,
good, crashing and unreadable weights, drains, deadlines and takeovers. It checks that rejected weights never start, that no host is
overfull, that a ring in service stops only for a successor with a fair chance, that every change settles or fails, that the
reconciler comes to rest, and that something answers whenever a ring of `good` could. It leaves out gateways, timers and the store.

It found three bugs in the first reconciler, all within two commands and a fault:

1. An amendment whose only undrained ring was dead, and excused by `dead_rings`, neither settled nor failed. No question was open,
   so no deadline ran.
2. A removed ring and its successor counted as one tenant once both were unwanted, so a takeover put both on one standby.
3. After `unload` left no plan, room fell back to two generations, even on a swap's devices.

Taking out any clause of `_may_displace`, or of nine other rules, fails it (`tests/safeguards/table/reconciler.toml`). One clause of the
design did not: "only a swap may stop the last ring". With room for two, blockers are chosen worst first, so the better of two
generations always stays. The clause was dead, and is deleted. The check still asserts the property, so it will fail if room in
bytes makes the clause necessary.

One exception is accepted. A load whose rings are all drained stays wanted until `undrain`, as before, even if it has superseded a
rollback that could have answered. Its command fails at once and says so.

With three commands and a fault it passed 1.9 million states under `swap`. With two of each and `dead_rings`, it passed 0.56 million
under `swap` and 0.51 million under `overlap`. Those runs came before the testers' fixes below. The tests run two commands and a fault.

## What testers found

Models that wrote none of it ported the old tests, fuzzed the core and worked real processes. None got an answer from rejected weights.
They and the simulator found about 25 faults, which fall in four groups:

- **Several models,** which the small world leaves out. A name that only drained still counted as its model's, so loading it again ended
  its successor. Standbys and ways back were nobody's hosts, so two models could land on one. A model now owns the names and hosts that
  its intent has.
- **Room over time.** A broken ring kept its room while an older drain went on, and a swap stopped a ring that answered although an older
  drain was in the way too. Both are safe, so the exhaustive check passed them: it has no clock, and every drain in it ends.
- **Nothing to fall back to.** A canary's amendment, and a first load that fails part way, dropped rings that served. Now whatever serves
  stays, and the loader keeps trying the rest.
- **A ring that returns** started beside its own drain, which gave one stage two processes. The simulator found that.

## Wrong guesses

- That no grace for a paused ring was needed, since a displacement is now reversible. That left no way to tell a broken ring, which
  must give way, from a paused one. The grace is now 10 s, where it was 30.
- That trials could end when a load settles. A swap settles if some gateways can use it, so `load` then exited 0 while another
  gateway could not. Trials now go on until the load is complete.
