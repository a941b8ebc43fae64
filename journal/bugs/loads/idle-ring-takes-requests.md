# A ring that was taken for idle still took requests

**Found by** an independent tester, a model: part `core`, `cut-off-gateway-stream-cut-at-once.py` and
`drain-returns-beside-cut-off-gateway.py`.

**How it showed.** One gateway was cut off from the loader. A stream that it began 1.8 s into a drain was cut after
three tokens. And `drain --host` succeeded, after which that gateway went on giving the host requests.

**Cause.** Beside a silent gateway, the loader took one report of no sessions for the end. The report was up to half a
second old, the head went on taking sessions, and it was never told of a rest.

**Fix.** Agents hear of rests. A head that has drained or rested for 2 s closes when it is first empty, and reports
that. The loader waits for such a report. Each `Open` says by which assignment its gateway takes the ring to be in
service, so a closed head refuses only new requests from gateways that are behind it.

Closing at once was rejected: a head may hear of a reload a moment before a sound gateway does, and would refuse its
requests. Closing to every gateway was rejected too, since a draining ring still takes resends and later turns.

**Tests.** `tests/health/test_closing.py`. Both scripts and their controls pass.

**Cost.** The cut-off gateway's new requests go to another ring, or get 429. With a head or a gateway of an older
release, the race remains.
