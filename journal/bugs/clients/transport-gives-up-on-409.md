# The transports gave a stream up if `stream_resumed` came as a 409

Found by an independent tester, a model: `clients`, `transport-gives-up-on-409.py`.

**How it showed.** A paused gateway woke and ran abandoned resends, while another was computing the same streams again. 7 or 8 of 8 were lost.

**Cause.** A resend that is catching up has no status line yet, so the error is an HTTP status. The transports knew it only as an event.

**Fix.** Both transports, the Node example and the benchmark's client try again. Catching up can outlast their 30 s, so a takeover
renews those, as often as there are gateways. The Node example also lacked that renewal for a resend that broke after long work.

**Tests.** `test_a_resend_that_is_taken_over_before_its_status_line_is_sent_again`, `test_a_takeover_renews_the_patience_once_for_each_gateway`
and `test_node_tries_again_if_a_resend_fails_after_long_work`, against scripted gateways.
