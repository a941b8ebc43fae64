# Requests took gigabytes against a bound of 512 MiB

Independent testers, which are models, found it (`clients`: `tokenize-memory.py`, also `--unread`, and
`parsed-bodies-memory.py`).

**Cause.** Decoded values and unsent responses were not charged, and a text of any length was tokenized whole,
at over 200 bytes a token.

**Fix.** A body is charged for its commas and brackets, and a response until it has left. A long text is first
counted in pieces, and refused past 524,288 tokens or twice the context. The one text that is being tokenized
is bounded in that way, and not charged.

**Test.** `tests/gateway/test_large_requests.py`. Cost: `/tokenize` has a limit, and a text of over 262,144
characters is tokenized twice.

**Later.** A tester of the fix, also a model, showed two bugs in it (`commas-refuse-sessions.py`,
`full-tenant-loses-finished-answer.py`). Commas inside strings were charged, so 282 of 800 chats with a table got 429.
And a finished answer was dropped when its tenant had no room. Values are now counted after parsing, outside
strings. Waiting text is always counted, and only a stream that is still growing 256 KiB behind is dropped.
