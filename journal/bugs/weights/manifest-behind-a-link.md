# `--manifest` missed that the model's link had been switched

**Found by** an independent tester, a model (`fixes-loads`: `stale-manifest-behind-a-link.py`).

**How it showed.** `current` went from v1 to v2. `load` exited 0, and v1 answered.

**Cause.** The manifest was compared with the folder that the link led to when it was made.

**Fix.** The plan's `model` is resolved again, and that folder is compared if it exists.

**Tests.** `test_a_manifest_is_stale_once_its_link_leads_to_other_weights` in `tests/weights/test_pinning.py`.

**Cost.** None.
