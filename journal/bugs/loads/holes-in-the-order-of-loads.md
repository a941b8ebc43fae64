# The first fix for the order of loads had holes

Found by an independent tester, a model, who was asked to break [that fix](abandoned-call-replaces-a-later-load.md) and
[the one for the plan](checkpoint-undoes-a-change-of-plan.md).

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `repeated-call-overtakes-a-later-load.py` | After a loader's restart, the client's own repeat replaced a later load or rollback | Each loader counted the call's age from zero | The client sends the age in a header. Every change has an age, and a late `rollback` is refused too |
| `slow-load-undoes-an-unload.py` | A load that was still reading started a model again after its `unload` | An unload was no choice of weights, and a model's next intent forgot the times | It is one, and they are inherited |
| `slow-load-undoes-a-later-amendment.py` | An earlier `load` moved a stage back | Amendments and moves were not counted | The intent has a time each for weights, plan and hosts, and a call is checked against those that it would undo |
| `failed-checkpoint-undoes-an-amendment.py` | A failed checkpoint took an amendment's standbys and reload settings with it | Only limits were copied to the way back | All three are |
| `called-off-replace-moves-a-queued-load.py` | A `replace` that failed still sent a queued load to the bad host. The first fix had caused this | The queued plan was edited when the move began | It is edited when the move takes effect |
| `older-loader-undoes-an-amendment.py` | A loader of 0.14.0 started a queued checkpoint on the plan from before an amendment. The first fix had caused this | Such an amendment was newly allowed, and only 0.15.0 joins the plan at the start | The amendment is also written into the queued plan |

Rings that an amendment adds to a checkpoint under way still share its failure, since they may be its cause. The command says so, unless it has `--no-wait`.

**Tests.** The last five in `tests/loader/test_weights_alone.py`, and `test_a_trainer_releases_holds_promotes_and_rolls_back_under_traffic`.

**A later regression.** The full tests showed that an unload was dated by its arrival. So a `load` and an `unload` that both awaited a restarted
loader raced, and the load was refused if it came second. An unload is now dated by its start, and one that awaited the leader refuses no load.
`test_an_unload_that_awaited_the_loader_refuses_no_load_that_waited_beside_it` holds that.
