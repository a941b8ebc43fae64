# `echo` with `n` froze a gateway, and passed its bound on memory

Found by an independent tester, a model: part `clients`, script `echo-freezes-other-tenants.py`.

**How it showed.** 24 requests, each echoing 45 MiB, took 1,450 MiB, and another tenant's stream was silent for 3 to 4 s.

**Cause.** An echo was charged only once its body existed.

**Fix.** It is charged at admission: four times its size as JSON, up to half of the budget. In the script two requests are
answered and 22 get 429. The gateway grew by 394 MiB, and the longest silence was 1.8 s (one run, on a busy machine). A body is
still built in one turn of the loop.

**Test.** `test_unread_echoes_of_many_choices_keep_a_gateway_within_its_bound_on_memory`, on real processes.

**Cost.** A tenant has one or two of the largest echoes at a time.
