# Two loads that failed late left nothing that answers

Leads of independent testers, which are models (`rollouts`: `failed-load-is-no-longer-undone.py`, and `core`).

- The new generation's host died while the old one drained. `load` exited 1, and nothing was restored.
- An amendment under `swap` stopped the only ring, and the new one could not start.

An error ended a load only before its rings served. Now it also does, with a restoration owed, in these two cases. The first needs
the load's deadline, no sign of life from its rings, and a healthy old ring, so that neither a loader that is cut off nor a power cut
undoes a load. In the second, the generation's last whole plan is loaded under a new number, since a removed ring's name is used up.

`tests/loader/test_late_failures.py` shows both. For a drain that ends before the deadline, see `bugs/loads/late-failure-after-the-drain.md`.

The cost of the fix was not measured.
