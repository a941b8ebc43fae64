# A new loader or generation took a slow host for normal

**Found** in the manual's own limits.

**How it showed.** A host that had slowed before a reload or a loader's restart was never left.

**Cause.** Slowness is measured against the past, and only the loader's memory held that, for one generation.

**Fix.** Each agent keeps the least smoothed cost of its stages and links, and reports it. A stage's passes to the next
generation if the shape, layers, device and settings are the same. The loader takes the lower of that and its own.

**Tests.** `tests/health/test_pasts.py`, on the cores. It was not run on real processes.

**Cost.** One more number for each stage and neighbour in a status. An agent's own restart still forgets its past, and
a link's is forgotten when its two hosts share no ring, as in a swap.
