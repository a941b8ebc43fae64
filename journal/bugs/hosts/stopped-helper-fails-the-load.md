# A stopped keeper or parked process failed the next load

An independent tester, which is a model, found it (`core` of the review of 0.9.0: `stopped-helper-fails-the-load.py`). `status` showed nothing.

**Cause.** Nothing timed the keeper, or a child that had yet to take its job.

**Fix.** The agent looks at those every 2 s. One that is stopped at two looks in a row gets SIGCONT, and the log says so.

**Not chosen.** Killing them after a deadline. A parked process may still be importing its back end, and a keeper's death fails the starts that it
was asked for. A helper that hangs without being stopped was [mended later](hung-helper-fails-the-load.md).

**Test.** `test_a_stopped_helper_process_holds_no_reload_up`.

**Cost.** One read of `/proc` every 2 s.
