# A test of the last fixes of 0.15.0

A model that wrote none of the code read and tried `3eea4e8c`, `064fdc09`, `f8b0f513`, `71af9d04` and `d57e7a08`, and briefly `fed430b4` and `623f057f`.
Both finds showed at `3eea4e8c`. Their scripts pass at `f6a49fd1`, once for each form.

## Finds

### 1. A former holder's stale copy lets `forget` resume a backup

`store/stale-copy-lets-forget-resume-a-backup.py`. Release 0.14.0 has both forms.

**Promise.** A confirmed key gets one answer, and only `recover` gives up commits after a restore.

**Steps.** Take a backup, and restart the loader. A holder goes down and is replaced, and more keys are confirmed. Lose the store and most holders.
Restore the backup, and start the former holder. `status` advises `forget`, so do that.

- On PostgreSQL, if the loader without the backup's files leads, nothing halts. All 10 keys answered another prompt with 200, in 2 of 2 runs. The control gave 503.
- With `--lone`, on the default store, the halt says to start every node. The later log of the node that returns is dropped. All 10 keys were lost, in 2 of 2 runs. The control kept them.

**Cause.** `Start.step` in `log/start.py` refused `forget` only while the latest log in reach ended in the backup's term.

**Fix.** Refuse it after any restore, as `fed430b4` does.

### 2. The second try of a download hides a refusal

`loads/second-try-hides-a-refusal.py`. It came with `71af9d04`, and 0.14.0 does not have it.

**Promise.** W8: a failed fetch names its cause.

**Steps.** A source answers 404 to a request with no credentials, and refuses the plan's with 403 for 8 s. The load fails in about 5 s with "there is no .../model.safetensors", in 2 of 2 runs.
Expired credentials give the same false cause. The control, with a 401, loads.

**Cause.** `Fetch._download` in `weights/fetch.py` let the bare URL's `MissingError` out.

**Fix.** Report the first refusal then too, as `fed430b4` does.

## What held

- No restore hung, and a cluster that once had a backup still starts on `forget`: 5 of 5 runs of `store/restores.py`, on both stores, one with the `recover` of 0.14.0. Two were at `f6a49fd1`.
- A `recover` of a backup on PostgreSQL whose loader is killed ends in doubts about keys: 2 of 2 (`store/cut-recover-of-a-backup.py`).
- Earlier testers' scripts on the store passed 5 of 5 runs. `cut-forget-resumes-a-backup-in-silence.py` can no longer set its scene, since it waits for the advice to `forget`.
- `--until serving` let no old weights answer in 5 forms, one with `drain_s = 1`. A removed ring's host could be switched off.
- Eight fatal prompts, one by one or at once, got no host replaced and failed no other request (`loads/eight-fatal-prompts.py`).
- A load survived the restart of the standby loader that supplied it, and a host used its own credentials once the plan's had expired.
- The flood of `flood-takes-the-shares-of-many-tenants.py` still had 57 of 266 prompts refused in its first 80 s. That is within the known issue. With the other tenants at half their shares, none was refused, and the flood got 154 answers both before and after `623f057f`.

## Second reading of the changed tests

This covers `git diff f8b0f513..f6a49fd1 -- tests`. No test was loosened to hide a failure.

| Test | Verdict |
|---|---|
| `cli/losses.py` | As strict. It halted by `forget`, which was the bug. It still awaits `halted`, and its callers' assertions are unchanged. |
| `cli/test_recover.py` | As strict on what can still happen. It fails if the refusal of `forget` is taken out (tried at `3eea4e8c`). `dies_once` died in an era that `forget` no longer begins. The test above it covers a death in `recover`, but only on the default store. `store/cut-recover-of-a-backup.py` passes on PostgreSQL, and could become a test. |
| `cli/test_up_after_a_loss.py` | As strict. The old one expected the advice to `forget`, which was plainly wrong. |
| `log/test_latest.py` | Stricter: it has a stale copy's case, and checks that the restore's table goes. It now needs `give_up` after the node returns, as the new rule demands, and asserts the same records. |
| `migrate/test_journals.py` | The old one was plainly wrong since `441ec355`, as it compared a field that 0.10.0 lacked. Only that field is left out. |
| `loader/test_weights_alone.py` | Stricter: the old case stays, and one is added. |
| `head/playing.py`, `known/test_crowded_rings.py`, `weights/test_choices.py`, `weights/test_transfers.py` | Additions only. Two are expected failures, and the README lists both. |

## Leads

- In 1 of 3 runs of `bad-host-ends-sound-requests.py` the stage had not moved after 71 s, 72 crashes and 10 errors. Most long prompts succeeded, so the steps may have shrunk below the size that crashes. The others moved in 8 and 9 s.
- A retired ring with no witness counts as out of reach, though its present host is in contact. With a short `drain_s` and a slow link to that host, `--until serving` may return just before the fence arrives.
  Its note then says "no contact with" that ring, which two runs printed while the ring's host was up.
- The ten minutes after which eight crashes are excused again were not waited out.
- `623f057f` was read, but not tried with later turns, weights or several rings. `95a62c17` and `b308b9db` were not tried.
