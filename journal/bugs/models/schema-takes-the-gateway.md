# One schema could crash, block or exhaust a gateway

Found by an independent tester, a model, in the part `models`: `schema-kills-gateway.py`,
`multiple-of-hangs-gateway.py` and `pattern-count-eats-gateway-memory.py`.

- **How it showed.** A `const` of 5,000 numbers ended the gateway with SIGSEGV. `multipleOf` 2^30 held its only parsing
  thread without end. A pattern of 12 characters took 1.6 GB.
- **Cause.** llguidance and `regex` ran on a client's input inside the gateway, and llguidance also inside the last stage.
  A thread cannot survive a stack overflow, and cannot be stopped.
- **Fix.** `confined.py` runs such work in forked processes under the kernel's limits. A gateway writes and checks each
  new grammar there, in four lanes beside its parsing thread. The last stage keeps a process for each grammar and forks it
  for each answer, so masks are confined too.
- **Tests.** `tests/backends/test_costly_schemas.py`, with a seeded property test, and `tests/gateway/test_parse_pool.py`.
- **Not chosen.** A trial in a child, followed by the real compile in the stage, would have left each later mask unbounded.
- **Cost.** A process for each kept schema and each answer under one, a round trip on a socket for each of its tokens, and
  an interpreter's start at a process's first schema. A schema that needs over 8 s or 256 MiB is now refused. `multipleOf`
  604,800 took 3.4 s and about 160 MB, and so is within that.
- **A mistake on the way.** A job whose client left while it was being tokenized still went on to a lane, where nothing
  would drop it. It is now forgotten.
