# What the first fixes of 0.15.0 cost

`e0abac44` (0.14.0) and `e4b93175` ran alternately, three times each, on a quiet AMD EPYC virtual machine with 32 cores. At most 0.3% of the CPU
time was stolen. Each run had fresh seeds. No answer was wrong, and none failed.

```sh
ringserve bench saturate
ringserve bench chat --link 10 --rate 4000 --warm 25 --window 45 --tail 25
```

| Figure | 0.14.0 | With the fixes |
|---|---|---|
| `saturate`: tokens/s | 12,987; 13,520; 13,540 | 11,525; 12,990; 13,361 |
| `saturate`: CPU time a row, µs | 149.0; 148.9; 151.1 | 154.3; 149.6; 153.3 |
| Chat: good, % | 79.0; 79.9; 81.3 | 81.1; 81.0; 82.3 |
| Chat: good tokens/s | 1,715; 1,830; 1,745 | 1,785; 1,833; 1,867 |

The median of `saturate` fell by 4%, and its worst run by 11%. CPU time a row rose by 3%. The checksums of paused steps and the counts of tenants are
the likely causes, but neither was timed by itself.

The chat runs are too short to reach a steady state, so they compare the two commits and are no headline. No reload was timed, and later fixes are not included.
