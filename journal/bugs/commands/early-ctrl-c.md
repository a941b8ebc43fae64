# Ctrl-C just after a save gave a traceback and no JSON

Found by a full run of CI: `test_after_ctrl_c_the_json_names_the_generation_that_was_saved` failed once. A loop that sent SIGINT
within a millisecond of the save's message showed it in 4 of 216 tries.

**Cause.** Python 3.11's `asyncio.run` raised `CancelledError` for a signal that came just as it started.

**Fix.** `Client.call` takes that for the interrupt.

**Test.** `tests/cli/test_early_interrupt.py`.

**Cost.** None.
