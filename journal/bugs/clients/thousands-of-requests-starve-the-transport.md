# `batch` locked itself up at about 4,000 requests, and blamed a healthy gateway

Found by an independent tester, a model: `batch-abandons-a-healthy-gateway.py`.

**Invariant.** A request costs the transport the same however many are under way, and the caller's own delays never pass for a gateway's silence.

**How it showed.** With a window of 4,096, the command hung up on 13,854 requests, saved nothing for 611 s, and gave up.

**Cause.** One `httpx2` pool looks at every connection whenever a request begins or ends. A burst held the event loop for longer than the probe of `/live` may take,
so every request was abandoned and sent again, which was the next burst.

**Fix.** Requests go to pools of 32, and 32 begin in each turn of the loop. The timers of probes and streams hardly count time in which the loop was late.
The window is not shrunk on trouble, as the tester suggested, since the requests under way must be sent again anyway.

**Tests.** `test_no_pool_of_connections_grows_with_the_requests_under_way` and `test_time_in_which_the_caller_holds_up_its_own_loop_is_no_silence`.
The script passes: 7,935 lines in 200 s, with no hang-up. In one run, 4,000 streams of OpenAI's client on one transport all came whole through a killed gateway.
HTTPS had not been tried, and `batch` did not catch `SSLError`. `test_a_file_runs_over_https_through_a_killed_gateway` covers that.

**Cost.** None. In one run of each on three shared cores, 12,000 short lines took 26 s and 23 s of CPU, where 0.14.0 took 39 s and 35 s.
A transport that is given `max_connections` still has one pool.

The library's own limit on connecting still counted the caller's delays, and a later tester, a model, lost up to 76 of 600 HTTPS requests to it on starved cores.
It is now 30 s and not 6, and `/live` decides. So a request finds a machine dead after 8 s in place of 6. That soak was not run again.
