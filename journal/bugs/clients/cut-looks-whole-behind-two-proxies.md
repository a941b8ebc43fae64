# Behind two proxies, a cut stream looked complete

Tried for Node's clients, impossible for some others, and fixed for the official Python ones. Found by an independent tester, a model: `clients`, `cut-looks-whole-behind-two-proxies.py`.

**How it showed.** With nginx before HAProxy, a killed gateway's stream ended with no error in both SDKs.

**Cause.** nginx speaks HTTP/1.0 upstream. The gateway then marked a cut only by a reset, which the second proxy does
not pass on.

**Fix.** A stream has chunks whenever its request has `X-Forwarded-For`, which the guide asks of every balancer. That
mends HAProxy and a TCP balancer.

Chunks were expected to mend two nginx too. They do not: the inner one removes them, and closes cleanly. So only the body
can show the cut. For the official Python clients over HTTP/1.0, each write now ends in a comment that stops within a
character, and the next write finishes it. Both SDKs decode what is left at the end, and raise `UnicodeDecodeError`.

**The Node SDKs.** An earlier reading had found that no ending makes them raise. One does: they decode each line alone, which
drops a byte order mark, so a last line of only that mark is blank and ends an event. [A patch](../../experiments/node_marks_and_restated_thinking.patch)
ended each write to them in the start of an empty or an error event, and that mark. The newest packages then raised.

It was undone. A tester, a model, showed that `resuming.mjs` took the line `event: error` for the stream's end, and so gave 2 of 8 words
with no fault and no error (`fixes-text`, `node-example-ends-responses-behind-nginx.py`). Another spelling would pass that one pattern.
But the SDKs raise only if an `event` or `data` field is pending, so any such mark leaves a field in the next event. A program's own
`fetch` may read that first, and sends the same headers as the plain SDK.
`test_node_s_events_behind_nginx_have_only_the_usual_lines` guards this, and the nginx cases of
`test_node_sees_a_cut_behind_two_nginx_and_on_a_connection_that_closes` are expected to fail.

**Impossible** for a client that looks only at HTTP. The inner nginx ends a whole and a cut stream by the same clean close, after the
same headers, which left before the cut. Only a `Content-Length` would pass both proxies, and a stream's length is not known then.
Refusing streams over HTTP/1.0 would mend it, but a default nginx adds no header, so one and two look the same to the gateway, and
every single nginx with default settings would stop streaming.

**Tests.** `test_a_cut_stream_shows_as_cut_behind_two_proxies`, whose case `nginx` is expected to fail, and
`test_the_python_client_tells_a_cut_stream_from_a_whole_one_behind_two_nginx`, in `tests/faults/test_proxies.py`.

**Cost.** Chunks in HTTP/1.0 depart from RFC 9112. A forwarded client that knows none would see their sizes.
The comment adds 6 bytes to a write, and its error does not name the cause. A write that is itself cut can still pass.
