# A cut within a write looked whole behind a proxy that hides cuts

Fixed for the official Python clients, and impossible for the JavaScript ones. A model that reviewed [the marks](a-proxy-s-close-hides-a-cut-from-node.md) found it.

**Invariant.** An official client raises if its stream ends without the final event, whatever the proxies do to the connection.

**How it showed.** A body that ends 20 bytes before the end of a write has no mark, and the client's loop ends with no error. That takes a lost machine, a dropped slow
reader or a killed inner proxy. Reading the rule showed a second hole: Python got marks only over HTTP/1.0, but an outer nginx on 1.0 also hides a cut
when the inner one speaks 1.1 to the gateway.

**Cause.** A mark is a state of the client's parser, and each event must pass through other states.

**Fix.** A content coding has its own end, and every proxy leaves it alone. `httpx2` raises on gzip that lacks its trailer, so a Python client now gets its stream as
uncompressed gzip, if it accepts that. Two earlier versions gave that only to requests that looked relayed. A tester, a model, hid a cut from the first with an nginx that sets `Connection: keep-alive`,
and `unseen-proxy-hides-a-cut-from-python.py` hid one from the second. A proxy need change no header, so the gateway no longer guesses.
The mark stays inside the gzip, since `httpx` 0.29, which older releases of the clients use, does not check the trailer.

**Why no fix is possible for the rest.** The gateway chooses only the headers and the body, and such a proxy turns any prefix of the body into a clean end.

| The cut could show in | Why it does not |
|---|---|
| The events | JavaScript's clients raise only at a blank line. They drop an unfinished line, and every event's JSON is one for a while |
| A content coding | Node 20.20's `fetch` [raised on none of 472 cuts](../../experiments/cut_codings.mjs) of gzip, deflate, Brotli and gzip twice |
| `Content-Length` | The length is not known when the headers leave. Padding to the worst case would add tens of megabytes to a stream with no `max_tokens` |
| A refusal | Whether a proxy will hide a cut, as one does that adds `Connection: close` in a reload, does not show in the request |

The same holds in Python for a cut between the headers and the body's first byte, which gives a stream with no event at all.

**Tests.** `test_the_python_client_raises_wherever_a_hidden_cut_falls` tries every byte, with both clients.
`test_the_python_client_tells_a_cut_stream_from_a_whole_one_behind_two_nginx` has the second hole. `test_the_javascript_client_raises_wherever_a_hidden_cut_falls` is expected to fail.

**Cost.** For those clients, also with no proxy: 1.5 µs and 16 bytes a write, and 9 KB a stream. The mark alone takes 0.3 µs and 6 bytes. A program that reads such a response with `iter_raw`
sees gzip, unless it sends `Accept-Encoding: identity`, as the shipped transport does. The client's error is now `APIConnectionError`.
