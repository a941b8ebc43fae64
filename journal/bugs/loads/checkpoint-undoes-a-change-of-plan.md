# A checkpoint undid an operator's change of plan, and `replace` dropped a queued load

Found by an independent tester, a model: `checkpoint-undoes-the-operators-load.py`, `checkpoint-undoes-a-finished-replace.py`
and `replace-cancels-a-saved-load.py`.

**How it showed.** An operator moved a model to other hosts, or replaced one, and the command exited with 0. A training job's
`load(weights)` then put the stages and limits back. Stopping the replaced host took the model down. In the other order,
`replace` cancelled a saved `--next` load and said nothing.

**Cause.** The client copied the plan before it read the weights, and asked for the plan that had last settled. The loader
could not tell that copy from a plan that somebody had written. Cancelling a queued load was the only way to keep it off
a replaced host.

**Fix.** The journal has what was asked: `Save.follows` and `Target.follows` say that a load takes the wanted plan, or only
its hosts. `rollout/following.py` joins the two at the save, and again when a queued load starts. See
[the decision](../../decisions/loads-follow-the-wanted-plan.md).

- Such a load waits for an operator's move to end, so it follows only a move that has succeeded.
- If it displaces a queued plan, it brings that plan into force.
- A pin holds for one table of settings. If that has changed at the save, the client reads the weights again. If it has
  changed by the start, because the plan ahead failed, the load fails and says why.
- `replace` moves a queued load that names the old host. An amendment is no longer refused behind a load of weights alone.
- Limits that are amended while such a load is under way outlast its failure. The test of pairs found that one. They also outlast its
  rollback, which the tester had named as a lead. Any other rollback now lists the limits that it takes back.
- `load(weights, amend=True)` had the same window, and now changes only the folder.

**Tests.** `tests/loader/test_weights_alone.py`, and `test_trainer_and_operator.py` for every pair of commands. Two tests in
`test_checkpoints.py` expected the cancellation, and now expect the load to serve on the new host.

**Cost.** Optional fields only. A 0.14.0 loader ignores them, and behaves as before.
