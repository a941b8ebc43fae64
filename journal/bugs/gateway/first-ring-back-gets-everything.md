# The first ring that was back got every request that had waited

Found by an independent tester, a model: `stress`, `first-ring-back-gets-every-waiting-request.py`.

After twelve rings had crashed, one held 132 requests while the rest stood idle, and the last first token came after 113 s. No head may refuse a held or
replayed request, and the gateway released them all at the first healthy report.

While more rings are on their way, such a request now goes only to a ring that has room (`gateway/releases.py`). The rings then held 5 to 16 each,
and the last first token came after 19 s.

Tests: `tests/gateway/test_rings_that_come_back.py`.

**Cost.** If the other rings never come, a request may spend up to 30 s at the gateway while new ones keep the ring full. Rings that are more than 30 s
apart still leave the first with all that remains.
