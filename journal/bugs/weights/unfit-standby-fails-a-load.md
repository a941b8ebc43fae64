# A standby's full disk or bad link failed a load

**Found by** an independent tester, a model (`record`: `full-standby-fails-the-load.py`), and by the third run of the fleet.

**How it showed.** `load` exited 1 for an idle standby that lacked 10 MB. A fleet's load failed with "host r15h1 gets no full-size
probes from host s3h3".

**Cause.** `_standbys_ready` failed a load for any fault of a standby. A link that fails in a takeover is filed as such a fault,
with just those words.

**Fix.** The load goes on, with a note and `standby_unfit`. It waits no more than 15 s for a standby whose fetch is failing.

**Tried.** The first guess was that the fleet's failure came from [chains that wait for a standby](standby-without-access.md). Its
message pointed elsewhere. The first fix also excused faults that no fetch can mend, such as a missing device. A tester saw the
reversed assertion, and those fail the load again.

**Tests.** `test_a_standby_that_cannot_store_the_model_fails_no_reload` in `tests/weights/test_mending.py`, and
`tests/weights/test_unfit_standbys.py`.

**Cost.** A load can end with a ring that no standby covers.
