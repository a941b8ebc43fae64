# Two fetches filled one disk

**Found by** an independent tester, a model (`outside`: `two-fetches-fill-the-disk.py`).

**How it showed.** No byte was free after the failed load.

**Cause.** Each looked at the free space once, before it began.

**Fix.** The reserve is checked before each chunk is written, which also covers other programs' writes.

**Tests.** `test_a_fetch_stops_once_others_have_taken_its_room` in `tests/weights/test_mending.py`.

**Cost.** One `statvfs` for each chunk.
