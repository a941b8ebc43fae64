# Resends kept the drain of a dead ring open

Found by an independent tester, a model: part `u-gate`, script `resends-hold-a-dead-drain.py`.

**How it showed.** A ring's head and one gateway lost power, and the operator swapped to other hosts. Twelve clients resent after every 503. The drain never ended, the new weights never served, and no resend got its 410.

**Cause.** Any waiting resend kept a leaving ring, and another was always waiting. The 2 minutes were checked only once a healthy ring had been found.
[Looking keys up early](../resends/keyed-resend-in-a-swap-gets-429.md) extended that from ids to own keys.

**Fix.** A resend that has found no ring keeps one only beside a successor, and for the first 2 minutes of its drain. After those it gets 410, whatever the ring's health.

**Tests.** `test_a_resend_keeps_no_dead_ring_from_its_swap` and the three after it.

**Wrong guess.** My first form asked whether the successor was healthy, which is not known until its first report.

**Cost.** In a swap, a resend gets 410 if the old ring is broken and no stream of that gateway waits for it, though the ring might have come back. A drain still waits for a silent gateway, as with no resends.
