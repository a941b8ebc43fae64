# A standby that was still fetching was chosen over a ready one

**Found by** an independent tester, a model (`core`: `fetching-standby-is-chosen-over-a-ready-one.py`).

**How it showed.** The first standby had a new disk when a host died. All streams failed after 120 s, beside a ready second one.

**Cause.** `Standbys.choose` looked only at faults.

**Fix.** A standby that is fetching a generation which the lost host runs comes last, also once its move has begun. The script's
streams paused for 7.7 s.

**Left open.** One that has the files, but has yet to read them, keeps its place. So does one whose disk is stalled
(`stuck-standby-blocks-the-next.py`): only the ledger hears of that, and a short limit on starts would also hit sound hosts. A ring's
own host that must fetch again gets no standby (`host-that-fetches-again-gets-no-standby.py`): that needs a new kind of suspicion,
which must spend no standby on a late boot. No fix of these was tried. The last two have expected failures.

**Tests.** `tests/weights/test_standby_choice.py`.

**Cost.** The plan's order no longer decides alone.
