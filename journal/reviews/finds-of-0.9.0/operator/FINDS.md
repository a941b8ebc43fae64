# Finds: the operator's tools, second round (0.8.0, 0c798839)

Scripts 1 to 7 use SQLite. The worst are 7 and 1. `upgrade-*` need `RINGSERVE_OLD`, the program of 10161ba. `PORTS=LOW-HIGH` limits the ports.

**Runs:** each script showed its bug in 2 of 2 runs, and its control passed. The second triggers of 4, 5 and 8 showed it in 1 of 1, and that of 7
in 2 of 2. Script 7 sets `drain_s = 3`; without that, the load was still waiting at the script's limit of 30 s.

## 1. After the upgrade, a lost key store goes unnoticed, and a key gets a second answer

- **Script:** `upgrade-hides-lost-keys.py`
- **Kind:** wrong answer, lost data. **Promises:** F12, F13, S7, B6. **Faults:** 1 (a damaged `keys.sqlite`).
- **Steps:** answer a keyed request under 0.7.0, and upgrade. Before the next keyed request, `keys.sqlite` is damaged.
  Follow the runbook for `keys_down`: move it away, and run `recover`. Load other weights, and resend the request.
- **Expected:** a halt, the gateways' logs read back, and a 410. The gateway runs, and its key log is whole, so this is not K72.
- **Got:** no halt and no problem in `status`. `recover` exits 1: "the store is not halted". The resend gets 200 with other
  text, from generation 2.
- **Cause:** src/ringserve/migrate/keys.py gives a migrated store `commits = 0`, as an empty one has. `Keys.open`
  (loader/key_store.py) counts no commit, so no mark covers the migrated keys until the first new binding.
- **Fix:** have the migration count as a commit. Also halt if a migrated journal has no key store beside it.
- **Elsewhere (by reading):** the same holds if the file is damaged or left behind at the upgrade itself, for PostgreSQL's
  table `keys`, and for an older 0.7.0 copy of the keys alone.

## 2. The upgrade ends a real model's canary for good, if one host starts about a minute late

- **Script:** `upgrade-drops-canary-of-a-late-host.py` (`SMOL` names a folder with HuggingFaceTB/SmolLM2-135M-Instruct)
- **Kind:** a saved load is lost. **Promises:** S15, S13 ("what was loaded serves again"), B4. **Faults:** 0.
- **Steps:** under 0.7.0, serve v1 with v2 held at 50%. Stop all. Start the loader and most hosts on 0.8.0, and the last host
  80 s later, as installers that run one machine after another would.
- **Expected:** both load again under new numbers.
- **Got:** v1 serves. The canary is `failed`: "gave up after 65.4 s ... no contact with host h2". No command was waiting to be told.
- **Cause:** `_renew` (src/ringserve/loader/rollout.py) saves a canary that had served as a new one. For that, `can_fail`
  (loader/checks.py) is true, so `place_s` runs and ends in `DropCanary`. The main generation keeps trying.
- **Fix:** a renewed canary that had served should keep trying too.
- **Also:** the same late host in a plain restart (`--no-upgrade`) keeps the canary, and so does a late gateway (`--gateway`).
- **Elsewhere (by reading):** a load that was under way at the stop.

## 3. `up PLAN` retires another model, which runs on other hosts

- **Script:** `up-ends-another-model.py`
- **Kind:** a saved load is lost. **Promises:** G17, O6, B4. **Faults:** 0.
- **Steps:** `up m.toml` on h1 and h2. `load other.toml` on h3 and h4. Unload m. Stop `up`, point m.toml at new weights, and
  run `up m.toml`.
- **Expected:** both serve, as they do if m was not unloaded.
- **Got:** `other` is retired, and its clients get 404. Nobody passed `--replace`.
- **Cause:** `load_or_resume` (src/ringserve/cli/local/start.py) sets `replaces=len(models) == 1`, whoever loaded that model.
  `models.place` then takes the only model, even if it shares no host.
- **Fix:** replace only the model that `up` itself loaded last.

## 4. After `recover`, later periods are complete, with no gap, while absent nodes serve unreported

- **Script:** `absent-site-leaves-no-gap-after-recover.py` (`--backup` restores a backup from before those nodes started)
- **Kind:** wrong bill. **Promises:** U6, B7. **Faults:** 2 (a lost store, and a gateway and a ring cut off from the loader).
- **Steps:** cut gw2 and h3 off from the loader. Lose the store, and `recover --yes`, which lists both as absent. Accept the only
  gap, that of the loss. Then send requests to gw2, and report a period that begins after the acceptance.
- **Expected:** "gateway gw2 did not report", as with no loss. Accepting the loss covers no later time.
- **Got:** `complete: true`, with no gaps and no accepted gaps, for 136 of 314 tokens. The period is final. usage.md says to bring
  nodes back first and to "deal with its other gaps", but none names these two.
- **Cause:** `_enrol` (src/ringserve/loader/recovery.py) puts an absent node in the roster, and gives it no run. The ledger awaits only runs.
- **Fix:** give each absent node a run that stands for it until it joins or its gap is accepted.
- **Elsewhere (by reading):** an absent host that was idle in the backup stays idle (`follow_rings`, loader/runs.py).

## 5. `recover` takes down a serving ring, if one of its hosts cannot reach the new loader

- **Script:** `recover-breaks-the-ring-of-an-absent-host.py` (`--tail` cuts the last host, and not the head)
- **Kind:** outage. **Promises:** S10 ("with or without a backup, disturbs no running stage"), S1. **Faults:** 2 (a lost store, and
  one host's link to the loader, such as a stale address for a replaced loader).
- **Steps:** lose the store, and cut h1 off from the loader alone. The ring serves through the halt. Run `recover --yes`.
- **Expected:** it serves on, as it does with the same cut and no recovery.
- **Got:** exit 0 and "Live generations: 1". Requests then get 503 `no_ring`.
- **Cause:** `_enrol` (src/ringserve/loader/recovery.py) journals the absent host with an empty address. `_assignment`
  (loader/assignments.py) leaves it out of `addresses`, so gateways and neighbours drop their working links to it.
- **Fix:** take an absent host's address from the signed assignments that the nodes in contact have presented.

## 6. A power cut soon after the first `up` empties the example's weights, and `up` then refuses to start

- **Script:** `power-cut-empties-the-example.py` (root, loop devices)
- **Kind:** minor; a saved load does not return. **Promises:** B4, O6. **Faults:** 1 (a power cut within the kernel's 30 s of write-back).
- **Steps:** `up` with no plan. Once it serves, cut the power, with unsynced writes dropped. Run `up` again.
- **Got:** it exits with "models/v7/config.json is not JSON", before any node starts.
- **Cause:** `_replace` (src/ringserve/backends/stand_in/weights.py) renames without syncing. `write_example`
  (cli/local/example.py) then writes the plan durably, and takes that plan as proof that the weights exist.
- **Fix:** sync both files and their folder. That also covers `ringserve stand-in`.

## 7. `load` reports completion while old weights answer, once a new machine takes a cut-off host's name

- **Script:** `recover-takes-a-new-machine-for-the-old.py` (`--forget` is a second trigger, with no loss of the store)
- **Kind:** wrong answer. **Promises:** G1, G2. **Faults:** 2 (a partition, and a lost store or a loader's restart).
- **Steps:** cut gw2 and the ring's host h1 off from the loader. Lose the store, and `recover --yes`. Or only restart the loader, and end
  `awaiting_marks` with `forget agent h1`. Start a new machine named h1, and load v2. Nobody forgets the gateway, so this is not K22.
  The runbook says to switch the old machine off, but guarantees.md covers one that is only cut off, and the control shows that guard.
- **Expected:** `load` does not complete: "retired but may still answer: it needs word from gateway gw2".
- **Got:** exit 0, and "generation N is serving", with no unconfirmed host. A later request to gw2 is answered by generation 1.
- **Cause:** `State._join` (src/ringserve/loader/state.py) notes a newcomer only if the roster had an address for the name.
  `_enrol` (loader/recovery.py) leaves it empty, and `recovery.forget` deletes it though a ring uses the host. So
  `retirement.witnesses` takes the new machine's word that the old ring is fenced.
- **Fix:** mark a ring's host as a newcomer whenever it joins with no assignment and the roster has no address for it.
  Do so too for one that joined during the halt, before the rings were adopted.
- **Elsewhere (by reading):** a new machine with an absent gateway's name leaves no stray either.

## 8. A primary whose PostgreSQL port is cut off, while etcd still hears it, is not replaced

- **Script:** `partly-cut-primary-is-never-replaced.py` (`--loaders` is a second trigger; root, nft, and etcd on `PATH`)
- **Kind:** hang; no data lost. **Promises:** S3 ("any one machine can fail"), B5. **Faults:** 1.
- **Steps:** on the primary's machine, drop packets to port 7432 from the two replicas, or from the loaders.
- **Expected:** a failover. D/`replicated-store.md` wants commands again within 30 s of cutting off any one member.
- **Got:** after 121 s it still led. `load` saved nothing, `unload` hung, and keyed requests got 503. `load` worked once the cut healed.
- **Cause (by reading):** that of store 3 and 4: `watch` (src/ringserve/loader/replicated/patroni.py) asks only `/liveness`, and nothing
  tests that the primary can commit. It is listed since the fix proposed there, a write to the local disk, would not mend this.
- **Fix:** have a primary step down when no replica has confirmed a commit for some time, though both are alive in etcd.
  For the second trigger, loaders that reach only replicas would have to ask for a switchover.

## What held

`soak.py` sends keyed requests and resends through two gateways, beside loads and exports. It checks each answer against
`ringserve reference`, one answer for each key, each request's tokens and rows, `history`, and the bytes of final exports. One run each:

- **Power cuts** that drop unsynced writes (ext4 shut down with no log flush; each node has its own disk and `/dev/shm`): 13 cuts of one to
  all six nodes, 5,729 answers, 2 loads, 52 exports. Nothing halted. 76 bills were off, all within named gaps.
- **Partial cuts of your own PostgreSQL**, with two loaders: 27 one-way stalls or resets of some connections, 6,367 answers, 2 loads, 36 exports.
- **Restores and lost stores**, with nodes killed: 9 recoveries, 3,745 answers, 4 loads. No export was compared, as none predated a surviving backup.
- **An upgrade under load**, with nodes killed or stopped: 2,612 answers, and 24 exports, of which 16 were made by 0.7.0.

Also, once each, with scripts that are not kept:

- **SmolLM2 across the upgrade**, with a canary: the same text and first log probability, 410 for old numbers, keys and ids, and then
  `replace`, `promote` and rollbacks to generations from before the upgrade.
- **`up PLAN` across the upgrade** kept a later load, for two stand-in plans and the real model.
- **158 kinds of resend across the upgrade**, after SIGKILL of every node: 156 got the same answer, and none was billed again.
  Two with `separate_reasoning: false` got 422, which the changelog does not list.
- **TLS sources:** a private authority worked. A wrong name, an unknown authority, a redirect to plain HTTP or to an unknown authority, and
  bodies that were always cut were refused. Bodies that were cut now and then gave the reference's answer.

## Leads

By reading; not shown.

- `recover --plan` waits up to a second between stopping everything and saving its plan (`_is_ahead_of_the_clock`). Ctrl-C then leaves nothing live.
- A restored backup has an absent host's former address, which should break its ring as in find 5.
- Fetched weights are never synced. A power cut of all hosts soon after a load needs the source again, whose credentials are forgotten by then.
- A late log that was billed in an open period is dated afresh by a rebuilt ledger. If that puts it in an exported period, it is never billed.
- `up` advises deleting a damaged `up.json`, which silently forgets `--api-keys`.

Not run: the leads of `deploy/` (the first two were read, and look like outages only), a member's loss while etcd rejoins, damaged pages, poolers,
power cuts of PostgreSQL or in mid-migration, and S3 or GCS over TLS.
