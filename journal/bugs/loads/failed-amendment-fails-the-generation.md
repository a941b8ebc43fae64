# A ring that an amendment added failed a generation that served

An independent tester, a model, found it (`core`: `failed-amendment-fails-the-generation.py`). A misspelt host in a ring that
was added to a canary failed the whole load. It served on, and could be neither amended nor promoted.

Any load that was not complete could fail, and a canary never is complete. Now a load cannot fail once all its rings have
served at once. The error goes to the command that waits, as it does for a complete load.

`test_an_added_ring_that_fails_does_not_fail_a_load_that_serves` shows it.

**Cost.** Not measured.
