# A power cut after a load lost the fetched weights

Found by an independent tester, a model: part `core`, script `power-cut-loses-a-completed-load.py`.

**How it showed.** The source was switched off after a load, and the hosts lost power 10 s later. Nothing served again.

**Cause.** The depot never synced, on the view that any piece can be fetched again.

**Fix.** A share's files and folders are synced before it is reported whole, also if an earlier helper wrote them.

**Test.** `test_a_share_is_synced_with_its_folders_before_it_is_reported_whole`. It runs in process, since the script needs root.

**Cost.** A fetch ends only once the disk has taken its bytes. That was not timed, and shows no progress to the load's deadline.
