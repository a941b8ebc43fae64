# Behind two proxies, a cut stream looked complete

Found by an independent tester, a model: `clients`, `cut-looks-whole-behind-two-proxies.py`.

**How it showed.** With nginx before HAProxy, a killed gateway's stream ended with no error in both SDKs.

**Cause.** nginx speaks HTTP/1.0 upstream. The gateway then marked a cut only by a reset, which the second proxy does
not pass on.

**Fix.** A stream has chunks whenever its request has `X-Forwarded-For`, which the guide asks of every balancer. That
mends HAProxy and a TCP balancer.

Chunks were expected to mend two nginx too. They do not: the inner one removes them, and closes cleanly. So only the body
can show the cut. For the official Python clients over HTTP/1.0, each write now ends in a comment that stops within a
character, and the next write finishes it. Both SDKs decode what is left at the end, and raise `UnicodeDecodeError`.

**Still open:** other clients, such as the Node SDKs, behind two nginx. By reading, they decode leniently and drop an unfinished
event, so no ending of a body makes them raise. A `Content-Length` would pass both proxies, but a stream's length is not
known. Refusing streams over HTTP/1.0 would mend it, but a default nginx adds no header, so the gateway cannot tell two
from one, and every single nginx with default settings would stop streaming.

**Tests.** `test_a_cut_stream_shows_as_cut_behind_two_proxies`, whose case `nginx` is expected to fail, and
`test_the_python_client_tells_a_cut_stream_from_a_whole_one_behind_two_nginx`, in `tests/faults/test_proxies.py`.

**Cost.** Chunks in HTTP/1.0 depart from RFC 9112. A forwarded client that knows none would see their sizes.
The comment adds 6 bytes to a write, and its error does not name the cause. A write that is itself cut can still pass.
