# Behind one proxy, a cut stream looked whole to OpenAI's Node client

Found by an independent tester, a model: `cut-stream-looks-whole-to-node-behind-one-proxy.py`.

**Invariant.** An official client raises if its stream ends without the final event, whatever the proxies do to the connection.

**How it showed.** The loop ended with no error after 7 to 24 of 2,000 tokens. The shipped HAProxy had just been reloaded, or the
stream was the 1,000th request of a connection to nginx.

**Cause.** Both proxies then add `Connection: close`, under which Node 20 takes any end for the body's.

**Fix.** Settings cannot mend it all: nginx adds the header in every reload, and so does any balancer that drains. So the body shows the cut,
by the mark that [was once tried and undone](cut-looks-whole-behind-two-proxies.md). That also mends two HTTP/1.0 proxies for these clients.
The old objection was to the line `event: error`, which a program's own `fetch` took for the end. The mark now differs:

- It is two bare `data` lines, which a standard reader takes for white space before the JSON, and a reader of `data:` lines skips.
- Only Anthropic's API needs an event's name, and gets `content_block_delta`, which the next event's name replaces.
- A request with `Ringserve-Copy` or `Last-Event-ID` gets no mark, so `resuming.mjs` sees what it always did.

The shipped HAProxy also keeps the header out of streams to `fetch`, which covers programs with no official client. Its old process sends every other
client on to the new one. Its `listen` section became a frontend and a backend, since a stopped `listen` checks no gateway.

**Tests.** `test_node_sees_a_cut_behind_proxies_and_on_a_connection_that_closes`, `test_a_reloaded_haproxy_keeps_connection_close_out_of_the_streams_of_fetch` and
`test_node_s_events_are_the_usual_ones_to_a_program_that_reads_them_first`. The script passes. So did a trial of the newest `openai` (6.49) and `@anthropic-ai/sdk` (1.25) behind a proxy that ends a cut stream cleanly.

**Cost.** 15 bytes a write, or 42 in Anthropic's API. The client's error is a `SyntaxError`, which does not name the cause. A cut within a write can still pass
behind a proxy that hides it. A reader that takes the first `event:` line of a block, and not the last, misnames Anthropic's events.
After a reload, a Node program that sends only streams, with no pause of 60 s, keeps the old HAProxy process and its list of gateways.

**Not done.** An option to refuse streams over HTTP/1.0 would help only a program that uses no official client and ignores the final event, and only if its
operator sets it. That operator can set `proxy_http_version 1.1` instead.
