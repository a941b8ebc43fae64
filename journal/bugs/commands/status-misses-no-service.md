# `status --check` exited 3 when no gateway could answer

Found by an independent tester, a model: part `operator`, script `status-check-misses-no-service.py`.

**How it showed.** The only gateway lacked the tokenizer. Clients got 503, but the exit status was 3, and the alert
for no service stayed silent.

**Cause.** `no_gateway` asked only whether a gateway was connected.

**Fix.** It is also raised when no gateway both has the tokenizer of a healthy ring and reaches its head.

**Test.** `test_no_client_can_be_answered_if_no_gateway_can_use_a_ring`.

**Cost.** None.
