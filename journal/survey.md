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
- **A new stage's timing probes** went one at a time, and took 0.65 s from the new placement to the survey. After the
  first they now go together: 0.36 to 0.47 s. The first must go alone, since a prefill probe can overtake it and find no
  epoch open.

## Measured

First runs, at 3,000 tokens/s on 10 Gbit/s, on a machine that was 83% busy. Both need the keeper too.

| Fault | p99 longest gap | Before | Refused |
|---|---|---|---|
| A stage is killed | 1.0 s | 25.6 s | 0 |
| The head's agent is killed, and started again after 1 s | 2.8 s | 25.7 s | 0 |
