# Coming back from a cut

**The problem.** A link is kept through a cut, because a new one ends the ring's epoch and so empties
its cache. But an outside check saw rings stay down for 12 and 18 s after cuts of 8 and 4 s on a lossy
link ([finding 30](../reviews/independent-checks.md#the-sixth-check)). TCP doubles its pause after each lost try, so
it learns late that the network is back.

One ring of three hosts in network namespaces, under load, with the middle host cut off. Each figure is
one run: the seconds from the end of the cut until a gateway's `/health` passed.

| Cut, s | 4 | 8 | 15 | 28 |
|---|---|---|---|---|
| The kernel's default | 3.1 | 5.9 | 12.3 | 26.4 |
| Pauses of at most 2 s (`TCP_RTO_MAX_MS`) | 1.6 | 1.7 | 0.6 | 1.8 |

## Options

| Option | Verdict |
|---|---|
| Dial again when `TCP_INFO` shows a long pause | Works on any kernel, but trades seconds of waiting for a replay of every session, which takes 5 to 6 s by itself. Not built. |
| `TCP_THIN_LINEAR_TIMEOUTS` | Covers only six tries, and only with fewer than four packets in flight. Not built. |
| Pauses of at most 1 s | Breaks some links after 15 s: see below. |
| **Pauses of at most 2 s** | Chosen. It needs Linux 6.15, and older kernels behave as before. |

`TCP_USER_TIMEOUT` was expected to decide alone when a link is given up. It does not where the other end's
window was already closed as the cut began. Linux then also counts 15 unanswered probes.

| Seconds until the link ends, by the longest pause | 1 s | 2 s | 120 s (default) |
|---|---|---|---|
| A cut | 60 | 60 | 61 |
| A reader that has stopped | 59 | 59 | 60 |
| Both | 15 | 29 | 60 |
