# Problems from what clients get

## The problem

`status` said "No problems" while a ring refused 296 of 320 requests, while a link was throttled to 15 MB/s,
while streams were cut, and with nothing loaded. Every problem was derived from the state of a process, and in
those cases every process was well. BUSY read about 80% at 2% of capacity, because batches shrink with the
load and their fixed cost does not.

## Options

- **Rates in Prometheus alone.** The rules existed, but over five minutes, and `status` and the page never saw them.
- **The heads' counters.** A head knows its own refusals. It does not know `no_ring`, a cut stream, or what
  latency the client saw.
- **Windows at the gateways.** Chosen. Each gateway sends counts and sparse histograms by generation in its
  status, for the last 10 s and the last 5 minutes. The loader adds them up, and keeps no state of its own.

A link is called slow only if it is also the ring's bottleneck. Measured speeds of healthy links differed by
up to four times between seconds on a busy machine, and the link into a throttled host slows too, since its
acknowledgements share the throttled queue.

The exit status is behind `--check`, since scripts use plain `status` to wait for a loader.

## Measured

`python -m tests.monitor.symptoms FOLDER --as-the-manual-says` uses shaped hosts, Chromium, and Prometheus
with a scrape every 5 s. One run:

| State | On the page | Also in `status` and as an alert |
|---|---|---|
| A link at 15 MB/s | 3.9 s | 9.6 s |
| Refusals | 1.4 s | 5.2 s |
| Cut streams | 2.5 s | 6.5 s |
| Nothing loaded | 0.9 s | 4.6 s |
| Missed latency aims, with the rule's minute cut to 1 s | 1.9 s | 9.8 s |

A first version of the test throttled a TCP relay on loopback, and the link was never named. I did not find out
why. With `tc` on the sender it reads 14 to 15 MB/s.
