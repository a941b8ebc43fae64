# A rebuilt ledger listed other accepted gaps for an exported period

A developer found it by reading the code. A digest covered only lines, and a rebuilt ledger has gaps of its own. Once those were
accepted, the JSON was complete, with the same counts and other bytes.

**Fix.** An export with accepted gaps has a second digest, of those gaps. A later report with the same lines lists the ones among its
own that match it. If none do, as when a gap was the lost ledger's own, it adds an accepted gap that says so. I rejected a refusal there:
nobody could end it, and the counts are right.

**Tests.** The first two of `tests/usage/test_exports.py`.

**Cost.** Such an export takes two of the 1,000 digests. One from an earlier release gets its second when it is next asked for.
Speed was not measured.
