# While halted, `status --check` hid an outage

Found by an independent tester, a model: part `operator`, script `halted-status-hides-an-outage.py`.

**Cause.** A halted loader dropped every problem that came from its journal's loads.

**Fix.** It reports `no_ring` if no head or gateway calls any ring healthy, and keeps `api_keys_rejected`. It reports `no_gateway` if a head is healthy and no gateway is connected.

**Test.** `test_a_halted_loader_says_when_no_ring_answers`, and `test_a_halted_loader_says_when_no_gateway_is_connected`.
