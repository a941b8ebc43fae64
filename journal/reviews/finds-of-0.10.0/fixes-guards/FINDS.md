# Finds: the fixes to guards (cc1f60db)

## 1. A cloned host's whole log is held, if its original has restarted since (regression of d0ae4ab4)

**Promise.** B7 and U2; and the fix's own word that a clone's inherited records are skipped.

**How it shows.** Snapshot h1's disk while it serves. Restart h1 in good order. Start the copy as h3. Nothing that h3 logs is booked
while h1's placement lasts. Every `usage` up to the present takes 60 s, even if h3 is idle, and `status` names no problem. Not in 780bd9d8.

**Cause.** `Booking._within_role` skips inherited parts only if `left_by` is still connected (`may_speak_for`). If that run has ended
whole, they stay, `may_add_to` drops it as an author in `_is_assigned`, and h3's position never passes that entry.
A run that is whole has had those rows booked, so they can be skipped too (`may_add_to` for `left_by`).

**Script.** `clone-s-log-is-held-for-good.py`; the control does not restart h1.

**Runs.** 3 of 3: h3 serves 80 rows of a second model, 0 are booked, and the report has the gap "host h3 did not report".
Control 0 of 2; 780bd9d8 0 of 2.

## 2. A killed node that is back within 3 s under a new name has its last rows dropped (regression of d0ae4ab4)

**Promise.** U2 and U8; and `remit.py`'s "what is doubted stays in its log".

**How it shows.** A host with a running stream is killed, and no FIN reaches the loader, as when a container's network goes first. It starts at
once on the same, intact folder under a new name. 0 of about 112 rows are booked, and the gap "host h1 did not report" stays open.
A gateway gets the same gap. 780bd9d8 books all, with no gap.

**Cause.** The dead run is still `in_touch` for about 3 s. So `_within_role` takes its heir for a clone, and strips the entry's `parts` and `closed`,
while the position moves on. Holding such an entry until the old run has shown life since, or has left, would tell the two apart.

**Script.** `renamed-host-s-last-rows-are-dropped.py`; the control waits until the loader has given h1 up.

**Runs.** 4 of 4 on a ring of one host, even after `replace`. Control 0 of 2; 780bd9d8 0 of 2. The gateway's gap: 2 of 2, and 0 of 1 on
780bd9d8, with a scratch variant. It did not show when only short, finished requests came just before the kill.

## What held

- A rotation, loader kills, and three restores from before and after it, with a keyed resend.
- A renamed host whose old name a new machine took, and a renamed gateway.
- `operator`'s `bills-soak.py`, 100 s each: seed 11, and seed 12 with an upgrade from 780bd9d8.
- On an export of b0922387, which cc1f60db lacks: `clients`' cut-stream, 409 and full-pool scripts and its Node soak; Node's race with a
  stopping gateway that finishes, hangs or dies, or whose rival dies. A cut adds 5 s to an `overlap` and nothing to a `swap`.

## Leads

- `Renewed` notes a node that is paused through a quick rotation, though it never got the new signatures. After a restore, `recover` then
  ignored that gateway's memory (780bd9d8 did not). The hosts' memories made up for it, so no harm showed.
- Not run: rotations on PostgreSQL, where `whereabouts` outlives the tables that store.md says to drop; spills on a frozen disk; `unload` after a cut.
