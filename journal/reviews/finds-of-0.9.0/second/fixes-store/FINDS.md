# Finds: the fixes to the store (f902a7bf)

## 1. A restore with `rsync -a --checksum` passes for a restart, and a generation's number is used twice (minor)
`checksum-restore-goes-unnoticed.py` (needs rsync). store.md: numbers jump "after the loader's state folder was copied".
A narrow hole in the fix, close to K1. `recover --restored`, which the manual asks for, is left out.
- Stop all, and copy the state and cluster folders. Load b. Stop all, put the folders back, and load c. Both answer as generation 2.
- **Cause (by reading):** the lock is empty, so its checksum matches. rsync keeps its inode and reserved block, and sets its time of
  modification back. That time is the count of commits (system/sql_seal.py), so both signs agree with the old journal.
- Plain `rsync -a` (the control) and `--inplace` are noticed. If the cluster folder is kept, its `highest-generation` prevents the reuse.
- **Fix:** keep the count in the lock's bytes too, so that such a restore must rewrite it.
- **Runs:** BUG, BUG; control: ok; b53a1cce: BUG.

## Other runs
- `failovers.py` (1 run, ok): all three machines killed with the primary staying away, then an orderly stop of the primary.
- `ledger-kills.py` (1 run of a draft): through repeated kills of the ledger under keyed load, no request or report failed, and usage was complete.
  The bill was not checked: the draft asked for stages, not tenants, and so raised a false alarm. The corrected script was not run.

## Leads (by reading; not run)
- A primary killed while cut off from its replicas, one of which then restarts, leaves a note that neither reaches, so nobody leads.
- `has_caught_up` compares the primary's clock with the replica's.
- A restarted ledger's `Identity` lacks `is_sole`.
- A crash between `seal` and the commit of `whereabouts`, at the first start after an upgrade, makes the store a copy.
- `up` restarts a failing member every second for ever.
- Not tested: low disks, rotation, asynchronous replicas, `recover`, `status` and the page.
