# A stopping gateway could reset one connection

The model that built rolling upgrades had recorded it.

**How it showed.** A connection that came between the last `accept` and `close` was reset, and a balancer tries again only if it cannot connect.

**Fix.** A socket filter first drops new SYNs, and handshakes get 20 ms to end. A client whose SYN was dropped sends it again after a second, and is refused.

The first version slept on the event loop, which `test_no_loop_makes_a_call_that_could_block` caught.

**Test.** `test_a_connection_that_comes_just_as_the_port_closes_is_refused_and_not_reset`.

**Cost.** A stop begins 20 ms later, and a connection in that time is 1 s late. A handshake that takes longer, from a far client with no balancer, can still be reset.

A stopping gateway also refuses waiting flex work, and ends answers after `grace_s`. Both are explicit and as documented, and the transports go on at another gateway.
