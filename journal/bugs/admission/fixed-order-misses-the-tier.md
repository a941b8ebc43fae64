# Conversations that return in a fixed order all missed a full cache (K50)

A known issue, since [learnt eviction was deleted](../../decisions/smaller-serving-path.md). If they do not all fit, the least recently used prefix is always the next one needed.

**Fix.** The host tier notes how long conversations take to return, also those that it has evicted or not taken. While the last 64 all took longer than any of its last 64 evicted prefixes had lasted,
it keeps each prefix for as long as 90% of those returns took, and takes nothing new in its place. One quick return ends that. A tenant below half of an even share may always evict. The device's cache stays plain LRU.

[`late_returns.py`](../../experiments/late_returns.py) runs the index alone. Its figures are the rows computed, as a percentage of those that no cache could save, with LRU first:

| Rows in the tier | 300,000 | 1.5 million | 3 million | 6 million |
|---|---|---|---|---|
| Mooncake's trace | 150.7; 150.3 | 146.0; 146.0 | 134.7; 134.7 | 121.0; 121.0 |
| 60 agents | 1,962; 1,962 | 848; 848 | 341; 341 | 100; 100 |
| 100 agents | 2,326; 2,326 | 1,121; 1,121 | 722; 722 | 195; 195 |
| 400 conversations in a fixed order, 8 turns each | 740; 722 | 740; 645 | 740; 536 | 740; 318 |
| ... each up to 15% of a round late | 740; 723 | 740; 653 | 740; 555 | 740; 353 |

**What lost.** Keeping a prefix only until the quickest return gave no hit once the returns varied a little. Judging LRU by the one prefix that is next to go cost agents 3 to 36% in the smallest tier.

**Cost.** A head keeps up to 32,768 more digests.

**Still open.** A reload warms no cache.

**Tests.** The last three of `tests/tier/test_eviction.py`. It was not run on real processes.
