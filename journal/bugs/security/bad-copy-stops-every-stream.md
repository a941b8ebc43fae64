# One malformed copy stopped every stream of its gateway

Found by an independent tester, a model: `bad-copy-stalls-every-tenant.py`.

**Invariant.** Work that grows with a body is done where the body is parsed, and is bounded.

**How it showed.** One request with 4 MB of short pieces in `ringserve_copy` stopped the gateway for 3 s, and eight for over 20 s.

**Cause.** Every piece was tried on the event loop when the request got a ring, even with no `Last-Event-ID`.

**Fix.** The event id names the request and the load, so the copy is checked with the parsing, which is on the parse thread for a
large body and counts against its tenant's turns there. Only a resume is checked. At most 32,768 pieces are tried, twice what the
longest copy has, and none that is too short to be one.

**Tests.** `tests/gateway/test_copies.py`. The script passes.

**Cost.** None that a client with a true copy sees.
