# Finds in the changes to usage and bills

A tester, which is a model, read `0ba58ad3`, `01fbc3ff`, `07844254`, `dc1fff2b` and `e9ef9a89`, and ran the real programs.
Each find also showed on `d42431d4`, the second with `--damaged`. The scripts take `RINGSERVE`, `RINGSERVE_OLD`, `PORTS` and `LIBFAKETIME`.

## 1. A late receipt bills exported usage again

**Promise.** Each is counted once (B7, U7). 0.14.0 is right in this case.

**Steps.** A gateway crashes, its gap is accepted, and the period is exported. The export has all 100 tokens, since the ring's first host logs
the same bills. The gateway returns, and its log adds nothing. The loader and the three holders then lose their disks, and the operator recovers
as the manual says, with the gateway present. The two exports had 100 and 0 tokens, and now have 0 and 100. So the next invoice repeats the last.

The manual allows other lines if a log is missing. But a loss of every copy usually takes the holders' usage logs too, and here the receipt does the harm.

**Cause.** `Booking._take_packed` calls a stretch late by its dates alone, though another node had reported the same facts in time.

**Suggested fix.** Let a `Late` cover only the facts that changed a count. At least give none for a stretch that added nothing.

**Script.** `receipt-bills-an-exported-request-again.py`: 3 of 3. `--control` and `--old` pass.

## 2. Usage that no export had is left out as exported

**Promise.** A late log is billed in the open period (U7). 0.14.0 bills it.

**Steps.** 0.14.0 bills a late log in the open period, and the cluster is upgraded. Before the next export every copy is lost, and the late nodes
return after that loss was accepted. Their 100 tokens are never billed, and the accepted gap says wrongly that they were exported.
A damaged `receipts` file does the same with no upgrade, though `receipts.py` says that damage leaves the ledger to date the stretch.

**Cause.** `Receipts.note_export` vouches for all booked positions, also those for which the node has no record of whether they were late.

**Suggested fix.** Keep the position from which a node has saved every `Late` of a ledger that gives them, and vouch only from there.

**Script.** `upgrade-makes-a-late-log-count-as-exported.py`: 2 of 2, and 2 of 2 with `--damaged`. `--control` and `--old` pass.

## 3. One unreadable optional file keeps a crashed run open for good

**Promise.** A crash's gap closes when the node returns (U8). 0.14.0 has neither file.

**Steps.** A gateway is killed under four streams, and its log and `/dev/shm` are intact. Reads of `receipts` give EIO. The node returns, and its gap stays.
After `--accept`, none of 169 tokens is billed. With EIO on a host's `copy-*`, the rows are billed, but the gap stays. `status` names the disk's trouble.

**Cause.** `Scribe._look_back` loads the receipts before `_inherit`, in the same `trying` block, and the file is never written anew.
`_take_copy` stays in `_untaken` after an error, even if the run's records are whole.

**Suggested fix.** Load receipts in a block of their own, and take a lasting error for damage. Let no copy hold up the closing of a run.

**Script.** `unreadable-receipt-keeps-a-crashs-gap-open.py`: 2 of 2, and 2 of 2 with `--copy`. `--control`, which ran for the receipts only, passes.

## 4. A failover bills the usage that was just left out

**Promise.** Usage that a node had heard to be exported is left out (usage.md). 0.14.0 never left it out.

**Steps.** After a recovery, a node returns late with 100 exported tokens and 10 later ones. The 100 are left out. Within about 10 s the loader is
stopped and a standby takes over, or the loader loses its disk. The next export has 110 tokens, and no longer lists what was left out.

**Cause.** The reply's `Late` covers the whole stretch, and the node has it before the booking is in the log: `note_left_out` makes no promise for
`_without_doubt` to await. When the stretch is read again, `_without_exported` finds it dated after the export.

**Suggested fix.** Call `promise` in `note_left_out`. Also do not let such a `Late` outrank the export for the facts that were left out.

**Script.** `left-out-usage-is-billed-after-all.py`: 2 of 2, and 2 of 2 with `--failover`. `--control` passes with both.

## What held

- `soak.py`, three runs: 227 streams and 13 periods, under kills with and without `/dev/shm`, pauses, late logs and damaged copies. No stream was
  short or billed twice. Each export was byte-identical at the end, and after the loss of every copy with all usage logs present.
- `soak.py --mixed`, two runs: 121 streams and 12 periods, with exports that were byte-identical on both releases. Twelve streams were short,
  all on gateways that ran 0.14.0 as they lost `/dev/shm`.
- `disks.py`, five runs: old, full and stalled disks, of which a preloaded library made the last two. Counts were right, but for a stalled disk with lost
  `/dev/shm`, which had gaps. No stream paused for over 0.33 s.
- `very-late-log.py`, two runs: a log that was 40 days late was billed once, after all details had expired. 0.14.0 bills half of it.

## Leads

- A node that is killed between a late booking and the saving of its receipt should show find 2 too.
- Rows of a late host whose ring's other hosts had reported should show find 1 too.
- A complete report of one model, one generation or a few minutes counts as an export of everything before its end.
- `StreamCopy.write` skips its table while any new slot cannot be written, so on a full disk the older streams' counts stop too.
- Not tried: clocks that go back, the bound of a million requests, etcd, real models, and the race of `dc1fff2b` beyond three failovers.
