# A swap beside a dead ring answered nothing for a minute

An independent tester, a model, found it (`rollouts`: `swap-waits-for-a-dead-gateway-beside-a-dead-ring.py`). A ring and a busy
gateway lost power together, and a swap then kept the other, empty ring for 53 s.

The fix in `bugs/loads/drain-ends-before-tokens-arrive.md` caused it. It keeps a ring for a silent gateway while another serves, and
counted a dead ring as serving. Now the other ring must be healthy.

`test_a_swap_beside_a_dead_ring_does_not_wait_for_the_gateway_that_died_with_it` shows it.

**Cost.** Not measured.
