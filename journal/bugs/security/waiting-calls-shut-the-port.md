# Waiting calls of one token shut the loader's port

Found by an independent tester, a model: `guards`, `waiting-calls-shut-the-monitor-port.py`.

**How it showed.** With 140 workers in `wait`, every other call and every scrape was dropped.

**Cause.** Equal calls counted as one against the limit of 16, but each kept a connection.

**Fix.** Each waiting request counts. Once 64 wait in all, a token may have one, so the port's 128 connections keep room for other tokens and the metrics.

**Tests.** `tests/monitor/test_api_guards.py`.

**Cost.** A 17th worker of one token gets a 429, and must try again.
