# Ctrl-C during imports gave a traceback and no JSON

**Found by** an independent tester, a model (`commands`, with no script).

**How it showed.** The command died by the signal.

**Cause.** A command's module was imported before the handler was in place.

**Fix.** It is imported inside it. Python's own start, and the import of the entry point, still come first.

**Tests.** `tests/cli/test_early_interrupt.py`.

**Cost.** None known.
