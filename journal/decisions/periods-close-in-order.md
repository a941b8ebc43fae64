# Periods close in order

## The problem

The ledger has one time, `closed`, before which nothing is booked. Any complete report raised it, and a report judged only the gaps in its own period.
So [one look at the last two seconds](../bugs/usage/a-look-at-a-later-period-moved-rows.md) closed the hour in which a crashed host still owed its log.

## Options

| Option | Verdict |
|---|---|
| Date the late facts inside their gap | Counts are not additive. In a reviewer's trial, one earlier fact changed a later, final period from 300 rows to 100, with 200 repeats |
| Close past the gap, and store it | The bill is honest, but any look turns a crash into a gap to accept, though a crash is promised to lose nothing. Kept only for ledgers that 0.14.0 has closed that way |
| Call the later period complete, and close nothing | It could then change, for the first option's reason |
| **A run's open gap holds every later period** | Chosen. It deletes a condition, and the same rule already held after a recovery |

A dead run can bring nothing more, so its gap need not hold. But a run that was taken for dead may report again, and one rule is easier to state.
A gap that a log itself reports, such as a hole, holds nothing, since no later fact can fill it.

The price is availability. With a host lost, no export is complete until the host returns or an operator accepts its gap.

## What holds it

- **The simulator** asks a copy of the ledger for a random period after each booking. A complete one must have every row and token that began and happened in it,
  outside the accepted gaps of the node that knew. Two groupings must agree, and cached tokens must fit in the prompt. That took 2% of a profiled run.
- My first guess was that this would find the bug by itself. With both rules weakened, 150 runs passed: few rings have one host, and few runs last until a
  standby has taken over. With 12 such rings that lose their host in mid-answer, 3 runs caught the early close. With both weakened, 2 caught the cached count.
- It did find that [a written-off gateway may go on serving in no gap](../bugs/usage/work-after-a-write-off-is-in-no-gap.md). That is open, and the simulator counts it
  under `known issue:`.
- **The record** of a real cluster has random exports, which must be whole and never change.
- **Twelve ledgers that 0.14.0 wrote** gave 1,519 final exports byte for byte, before and after every request was resent. They had about 50 requests each with more
  cached tokens than prompt, and tokens that had moved between tiers. One is in the tests.

Booking took 30 to 41 µs a request, against 26 to 38 µs in 0.14.0, in six alternating runs on busy cores.

## The checkers' excuses

- The drill's checker excused a request if some ring lost all its disks, even if the request began while that ring was down. Now the loss must come after the request
  began, and before a complete report collected it. A request of another ring in the minute before the loss is still excused, since a client cannot tell its ring.
- The record's judge took the report's word that no host knew a model's name. Now every host that was seen running it must have lost its disk.
