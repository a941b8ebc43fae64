# Asking the stages what they hold

## The problem

Caches were about to outlive processes, and the head had one bit of knowledge about them: a fingerprint that
changed whenever any stage or agent restarted. Its block tables lived in the first host's agent, so that agent's
death made every surviving cache meaningless. A further rule counted rival heads, in case one had written to the
cache between two epochs. Each new way to keep state (a restarted stage, an adopted one, a restarted head, a copy
on a standby) looked like it needed a rule of its own.

## Options

| Option | What it needs | Why, or why not |
|---|---|---|
| A random id for each cache, and the head's tables in kept memory | The id, the highest epoch and the heads seen must all survive an agent's restart, or a rival's writes go unseen | Designed, not built. One bad block loses everything, and it cannot help when the head's host is lost |
| Stages keep each block's tokens | 100 bytes a block, a scatter for every row, and the tenant and salt in every table | Designed, not built. A digest does the same in a third of the room |
| **Stages keep a stamp for each whole block, and every epoch begins by asking them** | 32 bytes in each row's entry, and one assignment in each step | Chosen |

The stamp is BLAKE2b of the parent's digest and the block's tokens, with the parent's number and a serial. The head
computes it, and a stage only copies it. The prefix cache is now keyed by that digest, so a head keeps nothing
that the stages do not. The cache fingerprint, the count of cache losses, the heads seen and the alarm's
`cache_lost` all went.

The survey rides on the heartbeat that follows an epoch's probe, which is the first moment at which no older batch
can still write. Each host strikes out the blocks on which its stages differ. It carries 8 bytes a block, or 750 KB
for a full default cache. The stamps themselves would be 3 MB at each hop.

## Details that mattered

- **A parent's block may be reused while its child stays sealed.** The child's digest is still true, but the real
  model reads its parent by number. So a stamp has the start of its parent's digest, and only whole chains come back.
- **Order of eviction.** With no order, the first replays would evict the tails of the longest live contexts. The
  serial gives each chain its age.
- **Reading a hole in shared memory allocates its page.** A survey of an empty cache would have cost 4.5 MB a stage,
  or 4.5 GB in the fleet. The seals have a high-water mark.
- **Every session rewinds**, also one with no row in flight, since a restarted stage keeps only whole blocks. A stream
  that was waiting for a new block then went round as a plain decode row, without its sampler. It now catches up like
  the others. Reading found that, and no test.
- **A new stage's timing probes** went one at a time, and took 0.65 s from the new placement to the survey. With all but
  the first together it was 0.36 to 0.47 s. The first must go alone, since a prefill probe can overtake it and find no
  epoch open. [Sending all four together](#one-lap-of-probes) was tried and taken out.

## Measured

First runs, at 3,000 tokens/s on 10 Gbit/s, on a machine that was 83% busy. Both need the keeper too.

| Fault | p99 longest gap | Before | Refused |
|---|---|---|---|
| A stage is killed | 1.0 s | 25.6 s | 0 |
| The head's agent is killed, and started again after 1 s | 2.8 s | 25.7 s | 0 |

## One lap of probes

**The one lap was taken out again**, and is in [`probes_in_one_lap.patch`](../experiments/probes_in_one_lap.patch). With it,
`test_a_light_load_gets_quick_tokens` failed: the slowest first token took 0.351 s and not 0.286, against a limit of 0.35. We
did not trace why. Waking the loader stays.

A swap was silent for over 2 s, of which the copy to the device is 1.16 s. Two waits in the rest checked nothing.

- **The first probe went round alone,** since a prefill probe could overtake it and find no epoch open. Links already send
  decode first, so only a stage's queue could do that. It now lets the opening probe go first, and the same four probes take
  one lap. An agent of 0.6.0 lacks that rule, and the dropped probes could cost `hung_s`. It also drops a new field of the
  heartbeat, by which the head knows to send the first probe alone. A standby's new stages are timed in the same way.
- **The loader acted on news at its next tick,** up to 20 ms later, and a swap is a chain of such steps. News now wakes it.
  It first rests for nine times what its last tick took, and a tick at most, so that a large fleet's news is still gathered.

These are runs of `bench swap --rate 100 --mix brief --warm 1 --window 7 --event-at 0.5 --tail 1 --load-s 2`, in turn, with
seeds 11, 12 and 13. The 32-core machine had a load average of about 75. Times are in ms, from the nodes' logs, with a line
added for each token at the gateway.

| Step | Before | One lap | One lap, and no tick |
|---|---|---|---|
| From the last old token to the new stages' start | 109, 81, 102 | 109, 103, 114 | 86, 92, 102 |
| Attaching and copying | 1,193, 1,156, 1,154 | 1,179, 1,171, 1,160 | 1,160, 1,159, 1,155 |
| Probes and survey | 309, 308, 309 | 194, 192, 201 | 193, 197, 193 |
| The trial chat | 332, 329, 335 | 329, 329, 334 | 331, 332, 329 |
| The commit that makes the ring serve | 24, 17, 9 | 35, 15, 26 | 7, 6, 8 |
| The first client's prefill | 464, 265, 283 | 443, 316, 283 | 299, 332, 276 |
| **Silence** | 2,431, 2,156, 2,192 | 2,289, 2,126, 2,118 | 2,076, 2,118, 2,063 |

One lap gains 0.11 s. Waking the loader gains about 0.02 s, which is near the noise. The first client's prefill varies with its
prompt, and neither change touches it. So 2 s is still missed, by about 0.1 s at this light load. Neither a swap at 3,000
tokens/s nor a failover was measured again.

Two guesses were wrong. The probes cannot run during the copy, since they time the stages and need the weights. And the trial
cannot be pipelined: each of its three tokens needs the one before, so it takes three laps, and fewer would prove less. What is
left to try is to prefill the waiting prompts during the trial, and hold their tokens back. That could save up to 0.3 s, but a
ring that fails its trial would then have run clients' rows.
