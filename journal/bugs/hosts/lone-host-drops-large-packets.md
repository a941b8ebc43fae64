# A ring's only host that dropped large packets was never moved

**Found by** an independent tester, a model: part `ring`, `one-host-drops-large-packets.py`.

**How it showed.** The host's port dropped packets over 1,600 bytes. `status` showed no problem, the standby stayed
idle, new requests ended as `stalled`, and after a minute so did the begun streams.

**Cause.** Full-size probes ran only between a ring's hosts. The head's small reports still reached the gateway, so it
called the ring healthy while its own prompts were stuck. A fresh dial was small too, so it would have passed.

**Fix.** A gateway's dial counts only once a probe of 10,000 bytes has gone each way. Both greetings must offer that,
so older nodes link as before. And any dialler drops a link that stays stalled for longer than TCP's pause although its
host takes a new connection. The gateway then fails to dial, and the rule for a head that gateways cannot reach moves it.

**Tests.** `tests/net/test_sick_paths.py`. The script and its control pass: the ring moved, and no stream was lost.

**Cost.** One more round trip and 20 KB for each dial of a head. A link that loses several tries in a row just after a
cut may be dialled again where it would have recovered.
