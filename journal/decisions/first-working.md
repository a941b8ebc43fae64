# The first working version

The tag `first-working` is commit `62013a6aad81a9349fc7b239975cbf9182527104`. It schedules equal
batches, one in flight for each stage, and already reuses prefixes. Later versions are measured
against it with `ringserve bench --command`.

All figures are from a 32-core AMD EPYC virtual machine with no other work on it, though its host
had other tenants. Each chat row is one full run (90 s, 120 s). Three chat runs shared the machine at
a time, using about 7 cores together. Every answer was checked, and none was wrong.

## Chat

| `--rate` | Offered | Good | Worst 10 s | Mean gap p50 / p99, ms | First token p99, ms | Sessions | Failed | Seed |
|---|---|---|---|---|---|---|---|---|
| 2,000 | 1,813 | **99.1%** | 92% | 192 / 200 | 887 | 339 | 0 | 612694612 |
| 2,500 | 2,311 | 42.1% | 0% | 201 / 205 | 969 | 430 | 0 | 748613718 |
| 3,000 | 2,893 | 0% | 0% | 207 / 209 | 2,663 | 577 | 0 | 317991106 |

With `--reload`:

| `--rate` | Offered | Good | Mean gap p50 / p99, ms | First token p99, ms | Reload, s | Failed | Seed |
|---|---|---|---|---|---|---|---|
| 1,500 | 1,355 | 11.9% | 238 / 262 | 1,883 | 176 | 0 | 450832530 |
| 2,000 | 1,896 | 8.2% | 265 / 275 | 1,552 | 191 | 2 | 235073517 |
| 2,500 | 2,357 | 7.1% | 279 / 291 | 5,872 | 192 | 102 | 86432855 |

**Steady goodput is about 1,800 tokens/s**, against a target of 4,500 and the 3,700 that equal
batches reached in simulation. **Through a reload it is below 1,355**, the lowest load tried,
against a target of 4,000.

- Nearly every miss is the mean gap. It is 192 ms at a quarter of the ring's rows/s, where the
  arithmetic of equal batches gives 126 ms. We did not profile why.
- In a reload, two generations take turns at each place, and the gap is far above the limit.
- The two slower reloads ran into `drain_s` (180 s after a 10 s load). In a run at 3,000 on a busy
  machine, the answers that were cut then ended as `generation_retired`.

## The other workloads

| Workload | `first-working` | Ray's graph | gloo |
|---|---|---|---|
| `saturate`, tokens/s | 13,234 / 12,418 / 10,738 | 16,620 / 16,971 | 12,083 |
| `saturate`, CPU µs a row | 174 / 182 / 211 | 226 / 219 | 218 |
| `streams`, tokens/s | 2,081, with 15,955 refusals | 2,626 | 2,569 |
| `single`, ms a token | 106.9 | | |

In the slowest `saturate` run, a row cost 124 µs in the agents, 73 in the stages and 13 in the
gateways. On a machine at load 20 the same workload gave 4,800 tokens/s, so only runs made side by
side can be compared.
