# `replace` handed a working ring to a host whose link had failed meanwhile

An independent tester, a model, found it (`core`: `replace-onto-a-host-that-was-cut-while-loading.py`). The link was cut while
the new host loaded. The move was made, and nothing answered.

An operator's move relied on one dial at its start. It now also reads the hosts' probes, as a standby's move does. While the
ring works and a new link is down, the move waits, and is called off at its deadline.

`test_a_move_is_called_off_if_a_link_fails_while_the_new_host_loads` shows it. A link that fails within the probes' own
delay of the handover is still not seen.

**Cost.** Not measured.
