# A slow reader's answer was cut, and looked complete behind nginx

Independent testers, which are models, found it (`clients`: `steady-reader-is-cut.py`,
`cut-stream-looks-complete.py`). A client that read at 10 KB/s was dropped after 60 s, or after 30 s under
TLS. Behind nginx, which speaks HTTP/1.0 upstream, the stock client raised nothing.

**Cause.** The unread limit timed one write's drain, not the time with no progress. The reset on close was
turned off when the last bytes were queued. uvloop's TLS aborts 30 s after `close`, and hides the TCP buffer
below it.

**Fix.** The limit now moves whenever TCP's count of acknowledged bytes grows. A response ends only when the
kernel has all of it, and the reset stays on until then. The socket is kept until the client's machine has it
all. TLS runs through `ssl.MemoryBIO` in `web/tls.py`, so there is one buffer. `start_tls` was not used: by
uvloop's source it starts to read before a task could call it.

**Test.** `tests/gateway/test_slow_clients.py`. Cost: the HTTPS path is Python's and no longer uvloop's; its
speed was not measured. A reader whose own kernel buffers hold over 60 s of its reading still looks like one
that does not read, and gets an error.

**Later.** A tester of the fix, also a model, showed that each HTTPS connection kept room for its largest
response (`https-keeps-response-buffers.py`). Bytes now pass through TLS 16 KiB at a time.

The same tester showed that a cut stream still looked complete behind nginx with an HTTPS upstream
(`cut-looks-whole-behind-nginx-https.py`): there nginx takes a reset for the end of the body. Under TLS a stream now has
chunks even in HTTP/1.0, which nginx reads. That departs from RFC 9112, and a client that knows no chunks would see
their sizes in the text. Refusing such streams would have broken every nginx with default settings. Test:
`test_under_tls_even_an_http_1_0_stream_has_chunks_to_show_its_end`.
