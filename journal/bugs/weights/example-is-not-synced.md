# A power cut emptied the example's weights

**Found by** an independent tester, a model (`operator`: `power-cut-empties-the-example.py`).

**How it showed.** After a cut soon after the first `up`, the next said that `config.json` is not JSON.

**Cause.** The stand-in's files were renamed unsynced, and the plan that vouched for them was synced.

**Fix.** Both files, their folder and the folders made for it are synced.

**Tests.** `test_a_stand_in_model_is_synced_whole_with_the_folders_made_for_it` in `tests/weights/test_pinning.py`.

**Cost.** Writing a stand-in waits for the disk.
