# Building the benchmarks, and tuning the peers

## Choices

- **Check afterwards.** A 1,200-token exchange on 96 layers takes the reference 20 ms, which would
  stall every stream of a client process. Answers are spooled to disk and checked on all cores.
- **Quote the load that was really offered.** A next turn waits for the last answer, so 90 s of
  warm-up does not reach the steady state: the window's load was 86 to 99% of `--rate` in eight runs.
  Quoting `--rate` would have flattered us.
- **A refused conversation goes on.** Otherwise refusing one request would shed the later turns too,
  and they would never count as misses.
- **Conversations are numbered and drawn from the seed alone.** Processes and machines take every
  n-th one, so the traffic does not depend on how the client is divided.
- **Failures stand beside throughput.** `streams` on `first-working` gave 2,081 tokens/s with a gap
  well below the peers', only because it refused 15,955 requests. `compare.py` now shows `failed`.

The client used about 0.1 core for a chat run at 3,000 tokens/s. It has not been run near the 250,000
tokens/s that shards are meant for.

## The peers

They came with numpy arithmetic (about 2 µs a row and layer) and one batch in flight a stage. We gave
them ringserve's native kernel and a setting for batches in flight. The kernel works in place, which
would have cost Ray a copy, so its stages write into Ray's read-only shared memory.

One `saturate` run each, in tokens/s, as `budget:in flight`, on an otherwise idle 32-core machine. The
two sweeps were half an hour apart on different instances of it, and the same setting differs by over 20%.

| Peer | First sweep (3 s, 5 s) | Second sweep (5 s, 10 s) |
|---|---|---|
| `ray-graph` | 128:12 7,533; 128:24 9,158; 192:16 11,784; 192:24 10,707; 256:12 12,537; 256:16 11,565; 320:16 12,643; **384:12 13,803** | 256:16 16,072; **384:12 16,620 and 16,971**; 512:12 15,375 |
| `gloo` | **32:24 9,375**; 64:12 8,970; 64:24 8,391; 64:48 8,733; 128:12 7,533; 128:24 7,836; 256:16 7,303 | **32:24 12,083**; 64:16 10,295 |
| `ray-calls` | 320:12 6,448; 512:16 5,390 | |

Ray's graph was reported at about 12,000 with numpy, on 24 cores of another machine. We did not run
the two kernels side by side. gloo's best budget is the smallest tried, so a smaller one may do better.

We expected more batches in flight to lift `streams`, by hiding the transfers. It did not for Ray:
320:12 gave 2,574, 320:13 2,534, 288:14 2,521 and 256:16 2,434. Each further batch costs every stage
another 8 ms a round. gloo lay between 2,240 and 2,400 in eight settings from 320:12 to 224:18, best in
rows/s at 288:14. Those runs shared the machine three at a time. Alone, Ray at 320:13 gave 2,626 and
gloo at 288:14 gave 2,569, both under the 2,780 and 2,640 reported earlier on the other machine.
