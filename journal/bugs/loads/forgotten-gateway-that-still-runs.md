# A forgotten gateway that still runs serves old weights

> Ended in 0.11.0 by [the gateway's lease](../../decisions/the-gateway-s-lease.md), which gives up endless serving with no loader.

Impossible to fix. **Found by** earlier reviews, by models. It was listed as a limit.

**How it showed.** A gateway and a whole old ring are cut off from the loader. `load` fails and names them. After `forget gateway`
it completes, while clients that reach them get right answers of the old generation.

**Cause.** Take three runs. In the first, the loader is down, and the gateway and ring must go on serving, as promised. In the
second, the two are destroyed and forgotten, and the load must complete, as promised. In the third, they are cut off and
forgotten. They hear the same in the third run as in the first, so they serve. The loader hears the same in the third as in the
second, so it completes.

**Fix.** None is possible while both promises stand. A lease for every gateway would end serving with no loader. Waiting for one
of the ring's hosts would make every later load fail after a rack is destroyed, until some other command vouched for the loss as
`forget` does. By the same argument `load` cannot succeed before `forget` when the two really are lost: it would also succeed when
they are only cut off.

The promises are that serving needs no loader (first run), that a load completes 66 s after `forget` (second), and that no older
generation answers after that (third). Leases between nodes do not help: in the first run every other node may be down too.
Of the three, only the third run needs the operator to say what is false, that the gateway is off.

**Tests.** `test_no_old_weights_serve_after_a_load_though_a_running_gateway_was_forgotten` in `tests/loader/test_partitions.py` is
expected to fail.
