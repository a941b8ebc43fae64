# A cut within a write looked whole behind a proxy that hides cuts

Fixed for the official Python clients that check gzip, and open for the rest. A model that reviewed [the marks](a-proxy-s-close-hides-a-cut-from-node.md) found it.

**Invariant.** An official client raises if its stream ends without the final event, whatever the proxies do to the connection.

**How it showed.** A body that ends 20 bytes before the end of a write has no mark, and the client's loop ends with no error. That takes a lost machine, a dropped slow
reader or a killed inner proxy. Reading the rule showed a second hole: Python got marks only over HTTP/1.0, but an outer nginx on 1.0 also hides a cut
when the inner one speaks 1.1 to the gateway.

**Cause.** A mark is a state of the client's parser, and each event must pass through other states.

**Fix.** A content coding has its own end, and every proxy leaves it alone. `httpx2` raises on gzip that lacks its trailer, so a Python client now gets its stream as
uncompressed gzip, if it accepts that. Two earlier versions gave that only to requests that looked relayed. A tester, a model, hid a cut from the first with an nginx that sets `Connection: keep-alive`,
and `unseen-proxy-hides-a-cut-from-python.py` hid one from the second. A proxy need change no header, so the gateway no longer guesses.
The mark stays inside the gzip, since `httpx` 0.29, which older releases of the clients use, does not check the trailer.

**Why the rest stays.** The gateway chooses only the headers and the body, and such a proxy turns any prefix of the body into a clean end.

| The cut could show in | Why it does not |
|---|---|
| The events | JavaScript's clients raise only at a blank line. They drop an unfinished line, and every event's JSON is one for a while |
| A content coding | Node 20.20's `fetch` [raised on none of 472 cuts](../../experiments/cut_codings.mjs) of gzip, deflate, Brotli and gzip twice |
| `Content-Length` | The length is not known when the headers leave. Padding to the worst case would add tens of megabytes to a stream with no `max_tokens` |
| A refusal | Whether a proxy will hide a cut, as one does that adds `Connection: close` in a reload, does not show in the request |

**That table missed a way.** A coding need not raise: it is enough if it yields nothing of a write until all of it has come, since the client then stops at the last mark. Two stacked Brotli codings can do that.
The inner one gets each write twice, as metadata and as data, and the outer one makes the second by a single copy command. In [a trial](../../experiments/atomic_writes.mjs), Node 20.20's `fetch` gave only whole writes at all 297 cuts.

It is not used, since it would cause a worse bug. Over plain HTTP that `fetch` does not accept Brotli. And it helps only behind proxies, any of which may decode the body, as the request's headers invite it to.
By its source, `aiohttp` decodes one coding and leaves a stack of two as it is. A relay that then drops the header would turn every stream into bytes with no event, and no error. No header shows such a relay.
A single coding cannot do it, because it can copy only what it has already yielded. Python with gzip turned off accepts no coding at all, and a prefix of an event is no error to it either.

**No fix is complete.** The first write is not atomic with the headers, so a cut between them gives a body with no bytes, whatever the coding. Every official client takes that for a stream with no events.

**Tests.** `test_the_python_client_raises_wherever_a_hidden_cut_falls` tries every byte, with both clients.
`test_the_python_client_tells_a_cut_stream_from_a_whole_one_behind_two_nginx` has the second hole. `test_the_javascript_client_raises_wherever_a_hidden_cut_falls` and
`test_the_python_client_raises_wherever_a_hidden_cut_falls_with_gzip_turned_off` are expected to fail.

**Cost.** For those clients, also with no proxy: 1.5 µs and 16 bytes a write, and 9 KB a stream. The mark alone takes 0.3 µs and 6 bytes. A program that reads such a response with `iter_raw`
sees gzip, unless it sends `Accept-Encoding: identity`, as the shipped transport does. The client's error is now `APIConnectionError`.
A tester, a model, showed that a relay which decodes the body but copies its headers, or the reverse, now fails on every stream (`relay-that-worked-breaks-python-streams.py`).
We kept the fix, since that failure is loud and the old one was silent, and made it a step of the upgrade.
