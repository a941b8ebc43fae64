# Several choices are one sequence, merged at the head

The problem: `n` above 1, lists of prompts and `echo` got a 400, so lm-evaluation-harness could run no multiple-choice task
against a canary. Everything that keeps the promises counts the tokens of one sequence: replays, takeovers, event ids and bills.

## Where the choices divide

Only the third was built. The others were rejected on paper.

| Option | What it needs |
|---|---|
| A request for each choice, joined in the reply | A second layer that fixes the generation, binds the key and starts over. The head cannot admit all or none |
| One request with many sessions in the gateway | A count for each choice in every event id and bill. A takeover may find only some of the sessions. Unopened choices die with the gateway |
| **A group of sessions at the head, merged in a fixed order** | `head/group.py` and `backends/choices.py`. The gateway still has one session and one count, so its failover did not change |

The fixed order has a price: a stream moves at the pace of its slowest choice. With six choices of 900 tokens in a cache for
about two, the simulated stream's longest gap was 60 s, which is when a waiting answer gets its turn.

## One prefill

A prompt's first choice reads it. The others open at its first token and find it in the prefix cache. Each runs the last, partial
block again: at most 16 rows, which usage shows as `repeated_rows`. Copying that block would save them, but needs a new order
round the ring, and several samplers for one row.

Simulated ring of 12 stages, 8 tokens a choice (`experiments/choices_costs.py`; CPU times from two busy cores):

| Prompt | `n` | Rows run | Time | The head's longest pause |
|---|---|---|---|---|
| 1,000 | 1; 8; 128 | 1,008; 1,113; 2,913 | 0.9; 1.1; 1.8 s | 0.2; 0.4; 3 ms |
| 16,000 | 1; 128 | 16,008; 18,929 | 2.1; 3.0 s | 0.2; 16 ms |

That last pause was 257 ms until later choices took the digests of the prompt's blocks from the first.

Later choices wait in their tenant's queue. The path for sessions that lack only a few rows is quicker, but goes ahead of all
tenants. Admission judges a list by its first prompt, with seats for all: judged one by one, a long list could be refused on an idle ring.

## Rows of choices, with no new format

A record's entry is 64 full bytes, and a table's 128. But a position needs only 21 of its 32 bits, and so the choice goes in the high byte
of a row's flags, and from there into the high byte of its position in the record. The ledger's rule for repeats then holds unchanged.
A request id for each choice would have split a request's line in two, and a field of its own would have changed three stored formats.

The ledger did assume that a bill with no completion token is empty, which `max_tokens: 0` ends. It now goes by the prompt's count.

## Scores

A scored row is a sampled row whose token is given, so no slice changed. It cannot come from the cache, which holds no logits.
Scores are entries of the merged sequence, so a replay scores only what is left.

- SmolLM2-135M took 0.73 to 0.79 s of CPU to read 512 rows, and 2.0 s to score them: its output layer is large for its size.
- Fewer temporary arrays took `log_total` from 1.5 to 0.9 ms on 49,152 random logits, with the same bits in 3,000 trials.
- A gateway takes 3.5 us for each score as it comes, and then writes the body in one go: 2 ms for 8 prompts of 512 tokens, and 125 ms
  at the limit. It was 340 ms at twice that, which is why the limit was halved.

## What scores cost other tenants

At first a scored row counted as a plain one. But all of its extra time falls on the last stage, so on four stages SmolLM2's is 7.4 rows there.
Stages now learn it as a fifth term of their cost, and tenants share prefill by time. A fixed factor would suit only one model and split.

Four simulated stages at 200 us a row (`tests/schedule/model_ring.py`), flooded for 20 s with lists of scored prompts. Before; after:

| A score adds | A quiet tenant's good answers, of 40 | Rows a second for a second flood, of plain prompts |
|---|---|---|
| No scores | 40; 40 | 2,200; 2,200 |
| 1.6 rows | 40; 40 | 1,250; 2,200 |
| 6.4 rows | 0; 40 | 525; 2,200 |
| 20 rows | 0; 38 | 200; 2,050 |

In the last case the head also named the last stage as slow, in 6 of 20 reports, and now in none. Health never counted the time of logits.

## lm-evaluation-harness 0.4.13

`experiments/lm_eval_canary.py`: 40 questions with 4 answers each. The canary has one layer damaged on purpose.

| | `acc`; `acc_norm` | With its `hf` back end | Greatest difference in 160 log likelihoods |
|---|---|---|---|
| Main generation, 8 prompts a request | 0.85; 0.85 | The same | 0.00008 |
| Canary, by `Ringserve-Generation`, 32 a request | 0.375; 0.35 | The same | 0.00009 |

Across `promote`, with no retries, 14 scores equalled the old generation's bit for bit, 146 the new one's, and none neither.

## Limits on what a list holds

By the code, one list could hold 0.8 GB at the head until its last prompt was read, and nothing limited the sum.
Reserving the worst case at admission would give only quick refusals. But a chat's `max_tokens` is by default the whole context, so
`n: 4` at 32,768 tokens would reserve 21 MB, and a dozen would fill 256 MiB while they held almost nothing. So the head counts what is
really held. The price is that a request can be ended after some of its work is done.

A list also held 69,376 rows where its tenant's `cache_rows` was 2,000, since only what the tenant held before was judged.
Its prompts now count as if sent one by one. Answers still grow past that limit, as plain ones do.

## What went wrong

- A list whose first prompt was short was always on time, so lists were taken until their tenant's queue was 845 s long.
  Any request of several choices now meets the limit on that queue.
- A list that does not fit the cache holds nearly all its tokens until its last prompt is read. They then left at once, and with
  log probabilities could be more than the 64 MiB at which a link is ended. They now leave at 4 MiB a second.
- With a new schema, `n: 3` gave one choice. Work that waits for a compiler resumes from where it was postponed, which was inside the
  loop over prompts. Only the test on real processes has that pool, and it found this.
- On the tests' plain pipeline, a flood of choices seemed to stretch another tenant's gaps to 0.86 s. So did a flood of plain requests,
  before this work too: that pipeline's stages keep no room for decode. With the agents' own cores, every target is met.
