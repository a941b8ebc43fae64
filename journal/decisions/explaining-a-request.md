# One account explains a request, in the log and in spans

## Problem

In a trial as a platform team, nobody could say why one request had been slow. Histograms showed that some were.

## Decision

Each request carries an account: a list of the times at which it entered a phase. The phases cover the whole time from its
first byte to its last, so they add up to the total. When the request ends, a thread turns the account into a line, and into
spans if a collector is named.

- **Only the head knows when waiting ends.** It sends the prefill's length with the first token. A length needs no shared clock.
- **Recovery begins at the last token,** and not when the fault is noticed. A silent host is noticed after seconds, which would
  otherwise look like slow decoding. A replay's prefill is recovery too.
- **A file in the state folder, not standard error.** At some hundred requests a second, journald's rate limit would drop a
  gateway's warnings along with the lines. The file is limited to two of 128 MiB, so it can be on by default.
- **Spans are made afterwards, with their own times.** Live spans would put the SDK on the event loop and into the core. The
  price is that a request shows in a trace only once it has ended.

## Cost

CPU for each request, in one run of 2,000, with the collector in the same process:

| The line | With a caller's trace that is not sampled | With six spans, sent |
|---|---|---|
| 14 µs | 26 µs | 360 µs |

A chat answer of 130 tokens costs a gateway about 5 ms, so the log takes 0.3%, and tracing every request 7%.
