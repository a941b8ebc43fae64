# Finds of `fix-loads`

The finds were made at `2f207d00`. Every script was run again at `71af9d04`, which has fixes for some of them. Each control passes.
`PORTS` is the first of 50 ports. The scripts on reboots need `unshare -rm`, with which a gateway sees another boot id.

| Find | Script | 0.14.0 | `2f207d00` | `71af9d04` |
|---|---|---|---|---|
| 1. Old weights answer after `serving` | `reboot-and-move-let-old-weights-answer.py` | Shows, by an older cause | Shows | Passes |
| | with `--lost`, `--address` or `--lost --forget` | Not run | Not run | **Shows** |
| 2. A reboot and a move hold a load for a day | `reboot-and-move-hold-a-load-for-a-day.py` | Passes | Shows | Passes |
| | with `--amend` | Not run | Shows | Passes |
| | with `--addresses` | Passes | Shows | **Shows** |
| 3. A reboot and maintenance hold a load for a day | `reboot-and-maintenance-hold-a-load-for-a-day.py`, also `--removed` | Passes | Shows | **Shows** |
| 4. Expired credentials keep a model down | `expired-credentials-keep-a-model-down.py`, also `--rollback` | Passes | Shows | Passes |
| 5. An amendment beside a canary loses the standby | `amendment-beside-a-canary-loses-the-standby.py` | Passes | Shows | Passes |
| 6. A slow canary undoes an `unload` | `slow-canary-undoes-an-unload.py` | Shows | Shows | Passes |
| 7. An undone amendment keeps its limits | `undone-amendment-keeps-its-limits.py` | Passes | Shows | Passes |

Finds 5 and 7 were two cases of one script when they were run on 0.14.0 and `2f207d00`.

## 1. Old weights answer after `serving`

**Promise.** G22, and the training guide: `wait` returns once new conversations get these weights.

**Steps.** One gateway reboots with no clean stop. A ring of one host moves, fails over to its standby, or its agent returns on another port.
Another gateway then loses only its link to the loader, while a long answer runs. `load --until serving` exits with 0 at once.
That gateway gives the old generation to 10 of 10 new requests. The command's note says that there is no contact with the old ring, which is false.
A gateway that was killed and forgotten has the same effect as one that rebooted.

**Cause.** `results._is_in_reach` asks only for `witnesses(ring)`. That list is empty while all the ring's hosts are newcomers, and
`retirement._has_only_this_placement` clears none while the ring has an earlier boot or a forgotten gateway.

**Suggested fix.** Wait for the head to close whenever one of the ring's present hosts is in contact.

## 2. A reboot and a move hold a load for a day

**Promise.** G2: a load fails so only if a gateway and a whole old ring are unreachable. Here every node is up.

**Steps.** A gateway reboots with no clean stop. All of a ring's hosts then change at once, by `replace` or an amendment. Or all its agents
return at other addresses, as they may after a power cut. The next `load` exits with 1, and says that it becomes complete within 24.3 hours.

**Cause.** As in find 1, the ring has no witness. `State._note_new_address` makes a newcomer even of an agent that has kept its state.

**Suggested fix.** Let the hosts that a move has left confirm it, which `1d28a577` does. Let an agent with the same state and machine stay a witness.

## 3. A reboot and maintenance hold a load for a day

**Promise.** G2 and G20: once `drain` returns, you can stop the ring's hosts. The known issue covers a ring that is lost, and this one was taken out in order.

**Steps.** A gateway reboots with no clean stop. The operator drains a ring, or removes it by an amendment, and stops its hosts once the command has returned.
The next `load` exits with 1 for a day. After a clean stop of the gateway it passes.

**Cause.** `retirement._silenced` needs a witness to stay in contact for twice `lease_s` after the retirement. An amendment returns sooner,
since `outlook._complete` skips its own generation's rings. A drained ring is retired only by the next load, when its hosts are off.

**Suggested fix.** Let an amendment await the silence of the rings that it removes. For a drain, name the case in the known issue, or journal that the hosts confirmed it.

## 4. Expired credentials keep a model down

**Promise.** W3: a fetch survives an empty disk.

**Steps.** Load a URL with credentials, which then expire. Give the machines their own, and load the bare URL. A host loses its disk.
It is given the expired credentials, the source refuses it 79 times, and the model stays down. A further `load` does not help.
After `load --force`, a rollback to that generation gets the expired credentials again.

**Cause.** `PrivateUrls.note` heeds a bare URL only for a new generation, and only under that number.

**Suggested fix.** Try the machine's own credentials after a refusal, which `71af9d04` does.

## 5. An amendment beside a canary loses the standby

**Promise.** G18, and that a standby takes over.

**Steps.** Hold a canary of weights alone. Amend the plan so that a stage's host and the standby change places, and abort the canary.
The serving ring has its own host as its standby, and later checkpoints inherit that plan. When that host is killed, the model stays down beside the idle former standby.

**Cause.** `intent._with_settings` copies the standbys to the serving generation, but not the move.

**Suggested fix.** Keep the old standbys where a new one is the ring's own host, which `1d28a577` does.

## 6. A slow canary undoes an `unload`

**Promise.** G13, and the guide on reloads: a slow `--hold` is refused after a later unload.

**Steps.** A canary is held at 5%. A `load --hold 50%` of its plan reads a slow source, and the operator unloads the canary. The slow command starts the
weights again, and they got 12 to 24 of 40 new requests.

**Cause and fix.** `loads.retire` noted a choice only if `want` changed. It must note the canary's too, which `1d28a577` does.

## 7. An undone amendment keeps its limits

**Promise.** G18: an amendment is undone if an added ring fails.

**Steps.** Beside a canary of weights alone, an amendment lowers `queue_s` and adds a ring that fails. It exits with 1, and the serving generation keeps the new limit.

**Cause and fix.** `intent.fail_canary` restored only the canary. `1d28a577` restores both.

## What held

- `soak.py` runs two models from MinIO, with two trainers, rollbacks, moves, killed loaders and agents, and a paused bucket. Gateways are rebooted, cut off,
  forgotten and stopped. Four runs had 12,174 answers and 57 results, with no older generation after a result, no wrong label, and no model left down.
  One run was a swap, one had 0.14.0's agents and one of its gateways, and one was at `71af9d04`. The machine was short of processors, so there were few loads.
  Answers were compared with each other, and not with `reference`.
- With 0.14.0's loader and agents, a gateway that was cut off gave older weights after `serving`, in 749 of 4,860 answers. That loader does not wait for the old
  ring to close, and all of them fell in such cuts. One `replace` there was refused, since another change came between.
- `sources-that-break.py`: a source that breaks each connection after 21 s, or hangs once, fails no load, and each download goes on from where it broke.
- A clean stop before a reboot holds up no load. Nor, at `71af9d04`, does killing a host as soon as its `replace` returns (3 runs).

## Leads

- Find 2 should follow from `forget` too, as find 1 does.
- `71af9d04` tries the bare URL after a refusal. For S3 on a machine with no keys, the library may then ask for an instance's credentials, and its error would hide the refusal.
  A server that answers 404 to strangers would make the file count as missing. Neither was run.
- After a reboot, `--until serving` waits for the old heads to close. With a long answer, a trainer's step may wait for minutes.
- A generation stays `superseded` if its successor served on one ring and was then unloaded. Its last ring then takes no short requests in a later swap.
- A `promote --share` that changes nothing is not noted, so a slow `--hold` can raise the share after it.
- A rollback that becomes a swap stops all rings at once, where a swap stops one at a time.
- `441ec355`, `7a4b656c`, `ffa278b7`, `c8b6c03c`, `8047c259` and `263044be` were only read. No real clone ran beside its original, and no `recover` followed a reboot.
