# Memory that outlives a process

## The problem

At 3,000 tokens/s, one killed stage stopped every stream for 25 s, and a killed agent for 26 s: 10 s
to load weights that had been in memory a moment before, and the rest to replay caches that were
whole on 11 of 12 stages. Real weights take minutes.

## Who owns the memory

| Option | For | Against |
|---|---|---|
| The agent alone | No new process | An agent's crash or upgrade still loses everything |
| Named files in `/dev/shm` | No process at all | Nothing frees them after the last crash, and device memory has no such name |
| One lasting keeper, which every later agent uses | Stages keep one parent | After an upgrade it would fork old code for ever, and import new files into it. A new agent's stages would not be its descendants |
| **A keeper for each agent, which hands its descriptors to the next** | Neither of those faults | Adopted stages have no parent of ours |

The first design was the lasting keeper, and it was dropped on paper. In the one that was built, the
agent has its own copy of every descriptor and makes every decision. So the keeper is a fork server
and a dictionary, and its own death loses nothing.

With no parent, the parent-death signal cannot end an adopted stage. A **lifeline** does: each child
asks the kernel for SIGKILL when a pipe's last writer closes. That works on a stopped process, and the
writing end can be passed on. Only ready stages' lifelines go to the keeper, so every other child
still dies with its agent. An adopted stage's exit status is lost, and its end counts as a kill.

## What is trusted

- A checksum of each whole block, made before its last row leaves. It is seeded with the block's
  number, generation, ring and stage, so a block that a bug carried elsewhere cannot pass.
- It costs 2 µs for a stand-in batch that fills no block, 12 µs for one that fills two, and 14 µs for
  16, all inside the 8 ms delay. Verifying 93,750 blocks takes 28 ms. For SmolLM2, sealing 4 blocks
  took 2.7 ms beside 96 ms to compute them.
- A cache is a list of planes, not one array of blocks. So the llama kernel and its bits did not change.
- Shared memory has no huge pages here, which was expected to slow the real model. It did not: one
  row took 7.8 ms against 8.0 in private memory, and 64 rows 96 against 101 (medians of 15).
- Weights could have been sealed against writes by the kernel. A checksum was taken instead, since it
  also finds what no process wrote.
- A hung stage keeps its memory once. If the device was at fault, it hangs again and loses it.

## Measured

One run each, on a shared machine with a load of 16 to 32 on 32 cores, 12 stages on 6 shaped hosts,
and about 2,100 offered tokens/s. Every answer was checked.

| Fault | Until the stage is ready | Longest gap: median, p99 | Refused |
|---|---|---|---|
| A stage is killed | 0.24 s | 0.84, 0.89 s | 0 |
| The head's agent is killed, and started after 1 s | 0.48 s from that start, of which 0.39 is Python's start and imports | 2.07, 2.15 s | 0 |
| A host is lost: staged weights and mirrored blocks | 1.22 s | 3.2, 5.8 s | 0 |

With `load_s = 120`, at 300 tokens/s, a killed stage was again ready in 0.24 s, and a killed agent
paused streams for 1.95 s.

Each part alone, by the stand-in's charges: with no parked process a restart takes 5 s more, and with
no kept or staged weights it takes `load_s`. All of SmolLM2 in one stage opened in 0.64 s from kept
memory, against 2.2 s from the page cache.

## The fleet's memory

The first version parked a process for every stage. At 1,000 stages that took 11.8 GB against 8.6.
A forked Python that only waits still has 1.5 MB of pages of its own, and a stage had grown by 1.2 MB.

| Tried | For each stage |
|---|---|
| Filling the allocator's holes before forking, so that children dirty fewer pages | No gain |
| Compiling decoders before forking, and not verifying an empty cache | 0.2 MB less |
| Mapping the usage record's three arrays, which `calloc` was clearing | 0.4 MB less |
| Parking at most two processes on a host | 0.75 MB less |

With the last three, `ringserve bench fleet` on a quiet 32-core machine gave these medians and ranges
of three runs, alternating with 0.5.0. They include every other change of the release up to then.

| 1,000 stages | 0.5.0 | Now |
|---|---|---|
| Serving after, s | 16.9 (16.9 to 20.8) | 17.3 (16.9 to 18.0) |
| Idle memory, MiB | 8,865 (8,370 to 8,910) | 10,122 (10,006 to 10,261) |
| Idle cores | 1.42 (1.40 to 1.74) | 2.43 (2.31 to 2.99) |

Most of the added idle time is in the agents. Looking after kept memory is 6% of an idle agent's
time, so it explains about a tenth of the rise. The rest was not traced.

## A wrong guess

The simulator first damaged the next non-zero byte after a random offset. With verification taken out,
100 runs still passed. That byte was nearly always in a probe's block, and wider damage hit stamps,
which the head's survey catches anyway. It now mostly damages blocks' contents and spares their seals.
With every death doing damage, 9 of 40 runs then gave wrong answers without verification, and none with it.

## A failed read that outlived its load

In the simulator's seed 861661030458, a load failed on a wrong digest 9 s after the host's files had been mended. A failed
read was remembered by its weights alone, so a later load of the same weights was told the old error for up to 10 s. A failure
now belongs to the load and revision that the read was begun for, and any other reads again at once.

The loader had the same fault for an amendment, which keeps its generation: it failed the swap on a status sent before the host
had heard of it. It now waits for a status that follows the amendment.

**A handover that was too quick.** Under load, 3 of 14 runs of the test of restarted agents found no memory to adopt. The taker opened the
keeper's pidfd before it read the parcels, and a keeper that had already sent them all and exited made that fail. The time limit and the
signature were suspected first, and a trace showed a connection with no read. The pidfd is now opened only to kill a keeper that is silent.
