# A horizon for resends, and one gap for a lost store

## The problem

Fourteen of the 63 known issues of 0.7.0 were about bills. Most had one of two causes.

**A resend could outlive its details.** A key and a body gave the same request id for ever, but details
expire: after 4.4 hours at 64,000 chats. The ledger then had to guess whether some rows were a first sending or a resend,
from facts that came in any order. That took `_follow_resends`, orphans, presumed first sendings, and notes in the journal so that a
rebuilt ledger would guess the same way. Five known issues were cases that it still guessed wrong.

**A lost store was mended by inference.** Nodes remembered every run and 1,000 digests of exports, logged when they
could not tell whether a loader led, and *vouched* for a lost journal. A firewall that refused connections, a fast
clock, or a gateway on an empty folder each made the inference wrong, and some reports were then wrong and `complete`.

## Resends

Each request has a birth, the ledger publishes a horizon, and gateways refuse a resend that was born before it.
What had to be decided is when details may go.

| Option | Outcome |
|---|---|
| A fixed time after the horizon is published | Not built. A gateway that is cut off serves on, and has not heard it |
| When every gateway has acknowledged it on its link | Not built. A resend that was admitted just before is still in a log that the ledger lacks |
| When every gateway's *log* confirms it | Not enough. A gateway that is killed before a token leaves rows only in the hosts' logs. `test_details_wait_for_the_rows_of_a_resend_that_its_gateway_has_reported` counts them twice |
| The same, and then every run is booked through the time of that | Chosen |
| The birth inside the request id, so that each row shows its own age | Not built. It would also cover a gateway that was written off, but it costs 32 of the id's 128 bits, and earlier ids cannot be told from new ones |

A gateway confirms the horizon only as far as its oldest running request. That one rule also protects long streams, for which
the ledger had two more fields.

The wait has a price. A full ledger can book no confirmation until details have gone, which is a deadlock. So a ledger
in which booking fails, though a small transaction has just worked, deletes without one. A resend that meets this is a
gap, because each delivery carries its birth. Any other error of the store must not do that, or each failover would risk a gap.

## A lost store

Marks say that the store has lost something, and `recover` is journaled. The ledger adds one gap from its last closed period,
and only `--accept` ends it. We gave up the repeat of an export's bytes by a rebuilt ledger: the lines are usually the same, but the report
lists the gap.

Digests had also been hiding faults in finality, since a report whose lines matched one dropped its gaps. Without them the
random test of periods compares gaps as well as lines, and a closed period could gain a gap in three ways:

- A run that was written off came back, and its log ended early.
- A run that the new journal did not know sent its old log.
- A silent host left its ring, a period closed, and it got a ring again. Its one gap then covered both spells. The random test found this one.

So before an account changes it is *sealed*: if it has no gap in closed time, it never gets one there. A gap that ended before the
closed time becomes a fixed record. This replaced *cuts*, which the journal and the nodes kept so that a rebuilt ledger would give
a late log the same date. A late log is now dated at the end of the closed time.

We considered closing no period while any earlier gap is open. That is simpler still, but one host lost last week would stop
every daily report, and scripts rely on the opposite. It holds only for gaps from before a loss of the store.

## Models

`--by tenant` could have split its lines by model. A script that takes one line for each tenant would then
bill too little, with no error, from the day that a second name appears. So `model` is a key that one asks for, and a
line that has a generation names its model too.

## Old ledgers

The first plan was to turn orphans into plain gaps and drop the digests. That changes bytes: an orphan's gap depends on
the period that is asked for, and a digest hides gaps. So those tables stay, read only, and `migrate/exports.py` reads them.

0.7.0 wrote 200 random ledgers with late resends, lost logs, accepted gaps and rebuilds. All 2,607 complete exports are the same
after migration, and again after every gap has been accepted. The first run had 32 that differed, because a gap's start
had been `0` and the new table gave `0.0`, which a digest tells apart.
