# Finds in the fixes of the ring and of loads (checkout 7ac72ad4)

By a model, as tester. Run a script as `RINGSERVE=.../bin/ringserve python SCRIPT [--control]`, from this folder. It exits with 1 if
the bug shows, 0 if not, and 2 if the harness failed. All use loopback, and take under a minute unless noted.

## 1. After a loader's restart, a repeated `load` call replaces a later load or rollback (52dd6930 is incomplete; 0.14.0 has it too)

`repeated-call-overtakes-a-later-load.py [--rollback]`

- **Promise:** control.md: "A `load` gets a 409 if a call that began later has chosen other weights meanwhile." reloads.md: "Loads take
  effect in the order in which their commands began."
- **Seen:** the shipped `Control.load(step-2)` is reading a slow source. An operator loads step-3, or rolls back, and gets exit 0. The loader
  restarts (SIGTERM). The client repeats its call by itself, step-2 is saved, and answers from then on. Nobody sees an error.
  3 of 3 runs. With no restart the call gets its 409.
- **Cause:** `Control.load` takes `began_at` in the loader that runs it. A repeat over HTTPS carries no age, so each
  loader that gets it counts from zero. By reading, a move to a standby loader does the same, and `rollback` and `promote` have no age at all.
- **Fix:** let the client send its call's age with each repeat, outside the fields that its key covers.

## 2. A slow load starts a model again after a confirmed `unload`, even if a later load had overtaken it (52dd6930 is incomplete; 0.14.0 has it too)

`slow-load-undoes-an-unload.py [--command] [--only-unload]`. It needs no fault.

- **Promise:** the same two. With `--only-unload`, only the spirit of B5: the model answers again 3 s after `unload` succeeded.
- **Seen:** a load of step-2 (API or command) is reading. An operator loads step-3, and then unloads the model. The first load is
  then saved, and step-2 answers. 3 of 3 runs. With no unload it is refused.
- **Cause:** the ended model's new intent comes from `ways_back.inherited`, which drops `asked`. And `unload` never calls `order.noted`.
- **Fix:** inherit `asked`, and count an unload as a choice of weights.

## 3. A slow `ringserve load` undoes a later `load --amend` (52dd6930 is incomplete; 0.14.0 has it too)

`slow-load-undoes-a-later-amendment.py`. It needs no fault.

- **Promise:** reloads.md: "Loads take effect in the order in which their commands began."
- **Seen:** `load second.toml` is reading. `load moved.toml --amend` moves h2's stage to h3, and exits with 0. The earlier command
  then puts it back on h2, and exits with 0 and a note. The second operator is told nothing. 2 of 2 runs. If the later command is
  the same plan without `--amend`, the earlier one is refused.
- **Cause:** amendments neither call `order.noted` (though `Asked.any_at` is "weights or a plan") nor `order.check`. So by reading a slow
  amendment also undoes a later one.

## 4. A checkpoint that fails or is cancelled undoes an amendment's standbys and reload settings, in silence (ba69b20c is incomplete; 0.14.0 loses the limits too)

`failed-checkpoint-undoes-an-amendment.py [--rollback]`

- **Promise:** training.md: `load` "changes only the weights. It keeps the plan that was last asked for, even if an operator changes that meanwhile."
- **Seen:** while step-2 is fetched, `load --amend --no-wait` changes the standby from h3 to h4, and sets `drain_s` and `queue_s`. It exits with 0.
  step-2 fails, or the trainer rolls it back. `queue_s` stays, but `drain_s` is gone and h3 is the standby again. `history` shows the
  amendment and no undoing. 2 of 2 runs. Without `--no-wait` the command would share the load's failure.
- **Cause:** `intent.amend` copies only the limits to `good` (`_with_limits`).

## 5. One client that retries a crashing request keeps the whole ring down (1906e2cc is incomplete; in 0.14.0 one send is enough)

`resent-crashing-request-keeps-the-ring-down.py` (2 minutes). The crash is in a back end that is registered by entry point, as in the fix's own test.

- **Promise:** failures.md: "Other requests only pause". The commit: "no request ... keeps a stage down".
- **Seen:** a client resends its one bad request 1 s after each 500, with the same `Idempotency-Key`. Eight other clients fall from 4 answers
  a second to **none in 100 s**, and time out with no refusal. 2 of 2 runs. Sent once, it costs them nothing. In a probe (1 run each) with no key, a
  series of different bad requests cost everyone 20 to 45 s each, with one ring or with two, since they crash both.
- **Cause:** the head lets a convicted request run again, so each resend is one more crash. `Supervisor.exited` counts these crashes for its back-off,
  which reaches 10 s, and is reset only by 30 s without one. The resend is first in line when the stage returns.
- **Fix:** refuse a convicted request, by its id and by a hash of its tokens, for `FORGIVEN_S`. Leave crashes on rows out of the back-off, as the keeper does.

## 6. A `replace` that fails still moves a queued load to the dead host, so that load fails (52dd6930; 0.14.0 loses the load too, by cancelling it)

`called-off-replace-moves-a-queued-load.py` (90 s)

- **Promise:** reloads.md: a waiting `--next` load "follows the move". The journal: a load "follows only a move that has succeeded".
- **Seen:** a plan on h1 and h2 is queued. `replace h2 --with h3` exits with 1, "did not move", since h3 dies. The queued load then starts on h3,
  which its plan never named, and fails: "no contact with host h3". 2 of 2 runs. With the same death and no `replace`, it serves.
- **Cause:** `replace_host` calls `_move_queued_loads` when the move begins, which rewrites `written` too. Nothing takes that back.

## 7. A loader of 0.14.0 that takes over drops an amendment made behind a queued checkpoint (new, in a mixed upgrade or after going back)

`OLD=.../0.14.0/ringserve older-loader-undoes-an-amendment.py`

- **Promise:** training.md, as in 4. The journal says that such a loader "behaves as before", but 0.14.0 refused an amendment while a load was queued.
- **Seen:** step-3 is queued behind step-2. An amendment (`--no-wait`) adds the ring west and sets `queue_s`. The old loader takes over, and step-3 completes
  with neither, and no note. 2 of 2 runs. A restart in the same release keeps both.
- **Cause:** `intent.amend` leaves the queued target's copy of the plan stale, and relies on `following.at_start`, which 0.14.0 lacks.
- **Fix:** join the queued target to the plan at each amendment too.
## 8. A documented cost that looks too high: a move of the first host slows streams eightfold on an idle ring (new, from 1906e2cc)

`move-of-the-first-host-slows-every-stream.py [--quiet]`. It breaks no promise, since admission.md states it.

- **Seen:** one stream, and one tiny request a second. After `replace h1`, the stream falls from 41 to 5 tokens a second, and stays there. 2 of 2 runs.
  0.14.0 keeps 44. So does this release with no tiny requests, or when h2 is replaced. `replace` waits for such answers, so it takes as much longer.
- **Cause:** `has_strangers` is yes or no: any prefill batch in 10 s takes all spare time from decode. The journal's cost says that both heads must have
  prompts, but one is enough. By reading, two models that share only later hosts are slowed for good.

## What held

- **SmolLM2** (`real-soak.py`, 2 runs of about 5 minutes): all 1,088 answers equal `ringserve reference`, with log probabilities, and none was refused.
  They met 23 tries at a live move (8 with a kill and a stalled stage), 16 SIGSEGVs, 14 rounds of flipped bits in weights and caches, 6 killed agents and 4 reloads.
  Prompts had up to about 340 words and shared their openings, and some were flex work. So prefill was short beside the earlier find's.
- **A tiny Llama** (record/real.py, with SIGSEGV, SIGABRT, stalls and moves added): 87 answers and their bills were right. One innocent request
  ended in `model_error` after three of my signals, which is the documented rule.
- **A crashing request** (`crash-probe.py one|two|standby`, `crash-probe-changes.py standby|reload|move`) ends after 3 to 5 crashes: on the first or last
  stage, in prefill or decode, as flex work, in a list, with others that share its prefix, and in a reload's drain. No other answer was wrong.
- **Two trainers and an operator** (`duel.py`; `overlap` and `swap`): about 130 loads, 18 replacements with wiped hosts, deleted sources, amendments,
  rollbacks and killed loaders. No confirmed host or limit was lost, and no rollback lacked its weights. Its six oddities were not the product's: four came from a race
  in my publishing (since mended), and two were rollbacks that a later load rightly replaced.

## Leads

- With a standby, the second bad request makes the loader replace a healthy host ("rows keep stopping there"; 2 of 2, `crash-probe-changes.py standby`). A cached prompt
  then had 0 cached tokens (looked at once), against "keep their caches". More of them move the stage to and fro. I ran no control.
- A crashing request in a live move's drain: my probe timed out, apparently from 8, before it got to its fatal position.
- From reading only:
  - A slow `--hold 50%` is exempt from the order, so it takes traffic after a later rollback.
  - An amendment of a trainer's canary is lost at `abort`.
  - `unload` of the serving generation starts a queued checkpoint on its stale copy of the plan.
  - A rollback that keeps today's limits may give old weights a context that they lack.
  - An operator's queued plan that a checkpoint displaces exits with 1, yet comes into force.
- Not tried: agents of both releases in one ring, several loaders, and resumes on restored weights.
