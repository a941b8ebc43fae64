# What many of a thing cost an event loop

Testers of 0.14.0 stopped a gateway, a head and the loader, each with many of something that a user can make. So each such thing was measured at a
usual number and at ten times that, or at its limit. The rule is that work on an event loop is bounded, and that past a stated limit there is a quick refusal.

Each figure is from one run, on three cores of a machine that was overloaded by other work, so differences under a factor of two mean little.

## A real gateway

`journal/experiments/sizes_of_a_gateway.py` gives the longest pause of another tenant's stream, and the gateway's memory afterwards. The scenes run in turn
on one gateway, so memory includes the 30,000 tenants from the second row on.

| Many of | Usual | Ten times | Before its fix | Bound |
|---|---|---|---|---|
| Tenants, in five revocations | 3,000: 0.05 s, 64 MiB | 30,000: 0.25 s, 117 MiB | | None |
| The time of those revocations | 0.68 to 0.70 s | 0.69 to 0.90 s | 1.1 to 1.6 s, in an earlier release's test | |
| Tenants that have had an answer, in a scrape | | 30,000: 0.2 s | 4.1 to 4.9 s | 1,000 on a page |
| Scrapes at once | 100: 0.12 s, 136 MiB | 1,000: 0.10 s, 138 MiB | | 429 after 3 s of work |
| Idle connections, opened and closed together | 1,800: 0.31 s, 113 MiB | 18,000: 0.33 s, 164 MiB | | 32,768 |
| Chunks in each of eight bodies | 100,000: 0.06 s, 108 MiB | 1,000,000: 0.13 s, 116 MiB | 0.7 and 6.3 s | Read in turns, within 30 s |
| Senders of 20,000 chunks | 30: 0.05 s, 116 MiB | 300: 0.17 s, 138 MiB | | The tenant's memory |
| Pieces of a copy, in eight bodies | | 2,000,000: 0.2 s | 21 to 24 s | 32,768 are tried |
| Entries of `metadata` | 25,000: 0.05 s, 142 MiB | 250,000: 0.30 to 0.54 s, 163 MiB | | About 524,000 values |

The rows for a scrape of many tenants and for a copy are from the testers' own scripts.

## The cores

`journal/experiments/sizes_of_cores.py` gives the longest event in processor time, and the growth of the process.

| Many of | Usual | Ten times | Before its fix | Bound |
|---|---|---|---|---|
| Flex requests that await room on 8 rings | 800: 9 ms, 7 MiB | 8,000: 111 ms, 31 MiB | 30 and 305 ms | 8,192 |
| The same on 84 rings | 800: 11 ms, 8 MiB | 8,000: 101 ms, 32 MiB | 121 and 1,387 ms | 1,024 rings in a plan |
| Flex requests that await their rate, on 84 rings | 800: 11 ms, 6 MiB | 8,000: 145 ms, 25 MiB | 102 and 1,251 ms | 8,192 |
| Models, in a scrape | 6: 19 ms, 4 MiB | 64: 176 ms, 13 MiB | | 64 |
| Reloads, while 100 flex requests wait | 10: 19 ms, 6 MiB | 100: 22 ms, 6 MiB | Memory grew with each | 16 live generations |
| Tenants with two prompts at one head | 200: 5 ms, 11 MiB | 2,000: 146 ms, 34 MiB | Over 2 s | The plan's `sessions` |
| Tenants that outgrow one head's cache | 200: 17 ms, 6 MiB | 2,000: 138 ms, 25 MiB | | The plan's `sessions` |

The loader's figures for rings are in [its own entry](../bugs/security/many-rings-hang-the-loader.md). Its loop was not measured again for models and loads.

## What is left

- **A burst from 2,000 tenants still pauses another tenant's stream for 0.9 to 1.2 s** on the real system. With a head that costs no time, it is 0.5 to 0.6 s,
  since that tenant's share is one in 2,001, and its streams give way. The rest is the head's ticks and the overloaded machine. A tick is linear in the tenants, but the longest took
  146 ms, in a profile mostly in `shares.divide` and the doors. A plan that allows 16,384 sessions could have four times as many tenants waiting.
- **One large JSON body holds the interpreter for up to 0.5 s,** inside single calls to the JSON library. Only parsing in another process would end that.
- **A full flex queue still takes about a third of a gateway,** since each request's rights and deadlines are read at each sweep.

The first guess for the flex queue was to skip only requests that await their rate, and only at ticks. The table then showed that requests which await room
cost as much, and that any change in a ring's health took 1.25 s.
