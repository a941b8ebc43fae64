# `batch` changed model, or gave up most of a file, during a short outage

Found by independent testers, all models: `batch-changes-model-in-mid-run.py`, `batch-gives-up-lines-while-its-model-is-away.py`
and `brief-unload-ruins-a-batch.py`. The case of `--generation` had been written into the manual after a failing run.

**Invariant.** A run's models are fixed at its start, and an error is saved only if its line is known to be at fault.

**How it showed.** Beside a second model, the run's model was unloaded for 8 s. With no `model` in the lines, the other one answered
679 of 900. With one, 707 became `model_not_found` for good. The exit status was 0 both times. With `--generation N`, every line that was
left when N drained became an error. A dead ring stopped a run after 15 minutes, and not 10.

**Cause.** A line with no model was sent as it was, and a gateway's default is its oldest model at each moment. `_send` had a list of
statuses that pass, and took every other for a verdict on the line. It learnt of a dead ring only as its flex requests timed out.

**Fix.** The list is now of the error codes that are a line's own. Anything else is waited out, a proxy's pages included.
The default model's hash is part of the run's name, and every line is sent with a model. While nothing is answered, the command asks `/health`.
[The decision](../../decisions/batch-blames-a-line.md) has the doubtful cases.

**Tests.** `tests/cli/test_batch_refusals.py`, and `test_lines_that_are_left_when_their_generation_retires_stay_open`. The three scripts pass.

**Cost.** A file that names a model which is not served is refused whole, before any line is sent. A line that keeps failing
costs one more billed token. [0.14.0 cannot continue](../upgrades/older-batch-saves-errors.md) a run whose lines name no model.

**A bug in that fix.** A tester, a model, showed that an unloaded model's waiting lines filled the window, so that no line of a sound model was ever sent
(`batch-is-blocked-by-another-models-lines.py`). A line that is turned away three times is now set aside, with its model's other lines if none was answered
meanwhile, and the run makes further passes over the input. `test_lines_that_are_turned_away_keep_no_others_from_their_answers` shows it.
