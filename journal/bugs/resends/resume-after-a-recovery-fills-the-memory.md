# After `recover` and a move, one resumed stream filled its gateway's memory

The simulator found it, at seeds 306718209833 and 306718213789 of 8,190 fresh ones on `668cb575`. It came with `bf7a87de`, so no release had it.

**How it showed.** Those two runs never ended, and the kernel killed one at 101 GB. On real processes, with 1 GB to spare, the first resume after `recover` and `replace` ended the gateway's connection.

**Cause.** To tell a true resume, a gateway compared the event id's mark with that of every placement that the ring had had, counting from 0.
But a ring's first move after `recover` takes the Unix time as its number.

**Fix.** It tries the first 16 numbers and the last 16. No other code counts through placements, generations, terms or sequences.

**Test.** `test_few_placements_are_tried_though_a_recovery_has_skipped_many`. Both seeds pass, and the real resume is answered with the gateway at 64 MB.

**Cost.** A resume counts as a new request, for its tenant's rate and other limits, if the gateway never saw its ring break and that ring has since moved over 15 times, or skipped from a number over 15.

**A trap.** A pool of workers loses a killed worker's seed in silence, and a hung seed reports nothing. So count the seeds that ended, and limit each worker's memory.
