# Taking out each safeguard

## Problem

The safeguards are layered on purpose, so a whole-system test passes with almost any one of them
gone. Nothing would then stop a later change from dropping the layers one by one.

We measured how far the simulator alone would go. Of the 71 removals in the cores of the agent and the
stage, seeds 0 to 29 noticed 6. We gave six of the other 65, picked as the most serious, all 600 seeds
of the test suite. Each was found, but late:

| Taken out | First failing seed |
|---|---|
| The head needs confirmation | 67 |
| Only a later lap proves a lap | 99 |
| Stages get the agent's lease | 99 |
| A lease needs a lap that returned | 360 |
| A closed epoch runs nothing | 391 |
| Tombstones are merged | 405 |

So a lease that needs no proof at all survived 360 runs. Seeds also shift with every change to a core,
so no seed can be named as a safeguard's test. We did not run the removals against the fault tests.

## Decision

`tests/safeguards/table` lists 254 removals, each with exact text, its replacement and one test.
The runner changes a temporary copy of the package. A removal is caught only if its test passes on
the unchanged copy and fails an assertion on the changed one. All 254 are caught: 71 by tests that
were already there, and 183 by tests written for this. Most of those drive one core with the test as
all its neighbours, so no other layer can step in. The agent's core and the head's cache had no such
tests before.

Considered and not built:

- **A general mutation tool.** Most of its mutants would be in the schedule and in messages, and each
  would need the whole suite. It also cannot say which rule a survivor stands for.
- **Switches in the product.** They survive rewording, but they would ship a way to turn off the fence.

Exact text has a price: two entries stopped matching in their first ten minutes, as the code moved.
The failure names the entry, and makes someone look at a safeguard that was just edited.

## Cost

Both figures are for 246 removals, three at a time, on a busy machine.

| Runner | Wall | CPU |
|---|---|---|
| A new Python for each run, and the unchanged tests on each copy | 195 s | 427 s |
| Forks of a process that has imported the libraries; unchanged tests once; no shrinking | 59 s | 135 s |

The second is cheap enough for the ordinary suite. Unless it is told to use one thread, NumPy's BLAS
spins on a large machine: a run of 0.9 s took 3.5 s of CPU.

## What it found

No safeguard was wrong. The first full run had seven misses, all in the tests:

- **Two tests passed with their safeguard gone.** The one for a late start was satisfied by a stage's
  back-off. The one for "a complete load retires all before it" was satisfied by the rollout, which
  retires a returning old ring anyway.
- **Five failed for another reason**: four by an `IndexError` or `KeyError`, and one in its fixture.
  Counting those would also count a typing mistake in the table as a catch.

Nor did reading for the list find a safeguard that was missing, though two were: a gateway forgot its
tombstones when it restarted, and a machine that took over a host's name counted as silencing the one
before it. Both were found and fixed separately, and then listed. Removal only tests what is there.

## Limits

- The list was made by reading the code. A new safeguard is held only once someone adds it.
- Syncs and the boot clock are checked by their calls and settings, not by a power loss or a suspend.
- The gateway's write of its tombstones to disk is not listed. Only a fault test covers it.
- Orders that have no text to remove are not listed, such as the ledger's reply coming from the
  transaction that booked the report.
