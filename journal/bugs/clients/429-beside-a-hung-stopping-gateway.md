# After one 429, the transports waited for a hung gateway until the caller's timeout

Found by an independent tester, a model: part `last-clients`, script `hung-stopping-gateway-is-awaited-after-a-429.py`.

**How it showed.** A gateway hung while it stopped. The other one gave the tenant a 429, and was never asked again, though it soon had room.

**Cause.** The others were asked once. The first try was rightly kept, since it may hold the very session that the 429 is about.

**Fix.** While that try is open, a 429 is asked about again every 2 s, in Python and in the example for Node.

**Tests.** `test_a_429_is_asked_about_again_while_a_stopping_gateway_hangs` and `test_node_asks_about_a_429_again_while_a_stopping_gateway_hangs`.
Both time out without the fix. They use mocks, since the script, which passes on real processes, must wait 25 s for the transport's patience to end.

**Cost.** One refused request every 2 s for each such request.

**Second fix.** One refused connection ended the asking, so a restart of the other gateway brought the wait back. A tester, a model, showed that:
part `last-fixes-text`, script `restart-after-a-429-ends-the-asking.py`. A broken connection, a 502 and a 503 are now asked about again too, and both tests have those cases.
A 504 is not, since the work behind it would be done again each time.
