# Taking the reported figures

[performance.md](../docs/performance.md) has the results. This is how they were chosen, and what is
doubtful about them. Commits after `f55e925` were not measured.

## Choices

- **Six chat clusters at once.** A full run takes over seven minutes, and there was time for three. The
  schedule had been tuned with four side by side, and advised fewer. `first-working` ran beside the
  others and not in turn with them, so it met the same noise. No cluster was measured alone.
- **Rates around the knee, not at the targets.** Earlier runs had 80% good at 4,414, so the targets
  were known to be missed. A rule was fixed beforehand: if the lower of two rates missed its share, the
  higher one moved to 300 under it. That replaced the reload at `--rate 3700` by 3100 after one round.
- **Goodput is the highest offered load up to which every run passed.** Seeds at one `--rate` differed
  by up to 8% in what they offered, so the table goes by offered load.

## Surprises

- **Refusals below the knee.** Steady runs that were 99.9% good refused 199 and 24 requests as
  `overloaded`, all outside the window. We kept only the counts, so we cannot say whether it was in the
  warm-up or the tail. Either a cold cache, or a neighbour that had begun to check its answers on all
  cores, might do it. To repeat: `ringserve bench chat --rate 3900 --seed 786485147 --keep DIR`.
- **TLS at one rate gave 25%, 98% and 93%.** The worst run had a p99 mean gap of 263 ms and first
  tokens of 11 s. It was not traced.
- **`streams` showed 4,200 rows/s at 3,000 tokens/s,** where five rows a token are due. We suspected that
  the loops ran in step, and repeated it with a longer window. Reading the client gave the cause: a
  prompt's rows are counted only when its usage arrives, and our short tail left 800 requests open.
  Tokens are counted as they come, so that figure stands. The rows/s of those runs are not reported.
- **The slow stage was hardly overloaded.** It refused 14 to 33 requests a run, and only one run had
  any in its window, so its time to refuse rests on little.

The runs of `peers` also had `streams --tail 3` of ringserve and `first-working` on gloo's 16 cores.
`bench/results/` holds chosen fields of each run, copied from the suite's printed lines.
