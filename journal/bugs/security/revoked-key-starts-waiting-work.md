# Waiting requests started long after their key was revoked

Found by two independent testers, both models: `waiting-flex-work-ignores-the-keys-file.py` and `revoked-key-runs-pipelined-requests.py`.

**Invariant.** No request gets a session or a first token that its key does not allow at that moment.

**How it showed.** A revoked key's queued flex requests were answered 8 and 23 s later, and 15 pipelined ones 40 s later. A tenant
whose rate had been removed went on waiting at the old one.

**Cause.** The key was checked once, when the request's head was read, and its grant and share were copied into the arrival.

**Fix.** An arrival holds a credential, which returns the key's present grant. The gateway reads it when a pipelined request's turn
comes, after parsing, at each try for a ring, twice a second while the request waits at a head, and at its first token. A key
that has gone to another tenant counts as revoked. An answer that has a token goes on, through replays too. Flex work that
waits at a head is sent again if its tenant's limits change, since a head learns them only from new sessions.

The tier is still settled on arrival. Reading it again would turn a queue of thousands of flex requests into as many refusals.

**Tests.** `tests/gateway/test_rights_at_start.py`. Both scripts pass.

**Cost.** Two dictionary lookups for each open request, twice a second. Removing an old key now ends its queued flex work with a 401.
