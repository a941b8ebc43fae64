# After one model's unload, `rollback` rolled the other back

**Found by** an independent tester, a model (`commands`: `rollback-after-unload-hits-another-model.py`).

**How it showed.** The healthy model got older weights, with exit 0.

**Cause.** With one model live, no other was considered.

**Fix.** If the last load or unload by an operator was of a model that has ended, `rollback` asks for `--model`. That covers a
first load that failed too.

**Tests.** `test_a_rollback_after_the_end_of_one_model_does_not_hit_the_other` in `tests/loader/test_same_weights.py`, and on real
processes `tests/faults/test_chosen_weights.py`.

**Cost.** A script that meant the live model must name it.
