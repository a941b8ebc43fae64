# A cancelled async request ran on, and was billed

Found by an independent tester, a model: `clients`, `cancelled-request-runs-on.py`.

**How it showed.** Of about 600 callers that timed out near the first token, 11 to 17 were billed a whole answer.

**Cause.** The task that sent the request could have its response already. Cancelling it then did nothing.

**Fix.** That task is the response's one owner. Every way out goes through `_hang_up`, which cancels it, closes what it
got, and outlives a cancelled caller.

**Tests.** `test_a_response_is_closed_at_whatever_turn_its_caller_is_cancelled` in `tests/client/test_leaving.py`. It
uses no real gateway, since the window is one turn of the event loop, which real processes hit only by chance.

**Cost.** None beyond that of closing a stream.
