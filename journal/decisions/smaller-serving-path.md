# A smaller serving path

## Problem

The source had to end the round no larger than it began, while features were added. The aim for the gateway, the head, the back ends and
`weights` was 2,000 lines. **About 900 went.** No answer or bill could become wrong, no stream losable, and no documented feature could go.

Tools found nothing. `vulture` named only parsers' callbacks and fields that are decoded to be refused. `duplicates` found signatures and imports.
Under coverage, the lines that the quick tests miss in `gateway`, `backends` and `weights` looked like error paths or other processes' code.
What paid was asking of each mechanism **whether a later one had made it needless**, and measuring it again.

## What went

| Mechanism | Lines | Why it could go | What it costs |
|---|---|---|---|
| Warming system prompts for a reload | 243 | Since 0.12.0 a prompt waits for another that reads its prefix, which solves the same problem | A metric. Perhaps 0.1 point of good requests |
| Tenants' limits across heads on different hosts | 199 | It needed two messages, a recount and a timer, for a plan that changes a ring's first host | Such a generation has its own allowance. It is a stated limit |
| Learnt eviction | 196 | Under LRU a parent is never older than its child, so an ordered dictionary is the whole policy | 1 to 5% more rows on Mooncake's trace. Conversations that return in a fixed order and do not fit get no hit |
| Warming histories | 162 | Moving a turn by the new ring's spare time has all the gain | Agents' p99 first token rose from 5.4 s to between 6.6 and 8.0 s |
| `Reading` messages and `unsure` counts | 67 | They covered blocks with no author. Stages, mirrors and the tier all carry authors now | Nothing. In 80 simulated runs and the tests of cached counts, authors decided 78 times, and none was unknown |
| A second scheduler for schemas | 23 | A semaphore for each tenant does it | A new tenant's schema waits behind up to two of each other tenant's |
| `Session.cached` | 7 | Gateways ignored it | Nothing |

The patches in `experiments/` are `warming_prefixes`, `warming_histories` and `learnt_eviction`. The eviction figures are those of [eviction.md](eviction.md).

## Figures

`bench/simulated_reload.py` on the cores of `8d27046d`, with each mechanism switched off by a line. A cell is the good share; the worst 10 s; the reload's length.
No real processes were timed. *All off* is both kinds of warming and learnt eviction.
Except at 73 GB it also lacks learnt answer lengths, which do nothing when `max_tokens` is exact.

| Case | Seeds | With all | All off |
|---|---|---|---|
| Chat, 4,200 tokens/s | 3 | 99.9; 98.7; 292 s | 99.8; 97.6; 287 s |
| Chat, 4,000, on devices of 73 GB | 4 | 99.7; 97.3; 178 s | 99.6; 96.2; 172 s |
| 40 agents | 3 | 99.8; 95.8; 144 s | 100; 100; 134 s |
| 60 agents | 3 | 98.4; 73.5; 288 s | 97.6; 68.2; 274 s |

Chat was 0.1 or 0.2 lower on each of its seven seeds, so I looked for the cause at 73 GB. With learnt eviction back it had 99.6, and with
prefix warming back 99.6 too, while single seeds moved by up to 0.3 either way. I could not tell that loss from noise, nor rule it out.
60 agents had 99.1 with prefix warming back and lending off, and their seeds range from 95.6 to 99.6.

Three system prompts of 10,000 tokens were warming's best case, where it once gave 100% against 97.9%. On 2 seeds each:

| Tokens/s | Warmed | Cold |
|---|---|---|
| 800 | 100; 100; 135 s; first token p99 1.1 s | 100; 100; 125 s; 1.3 s |
| 2,000 | 100; 99.5; 291 s; 1.0 s | 100; 99.5; 274 s; 1.0 s |

**Wrong guesses.** I expected two more parts of a drain to be spare. Both stay:

| Also switched off | Case, 3 seeds | With it | Without |
|---|---|---|---|
| Moving a turn by spare time, leaving only the deadline | 60 agents | 99.1; 78.5 | 90.4; 19.0 |
| Learnt answer lengths (40 lines), in one run with *all off* | Chat, 4,200, no `max_tokens` | 99.8; 96.7 | 99.5; 92.2 |

## What stays, and why

These were judged by reading and by their own entries, and not measured again.

| Mechanism | Lines | Why |
|---|---|---|
| Heads hold streams | 350 | A copy does not replace it. A resend opens as a new prompt, so an overload or a closed drain could refuse it. A client with no copy would wait [13 s or more](resumed-streams.md), and not 0.4 |
| The cache forecast | 200 | A fixed reserve [pauses 18% of long answers](full-cache.md), and counts every answer's growth but no answer's end, on devices that a reload fills |
| Lending between requests | 70 | Without it a shared opening [cost 9.5 times its rows](self-clocked-head.md). It is also why warming could go |
| Our own grammars | 1,800 | llguidance's translation [steers a model to wrong values](schemas-as-json-means-them.md), and saved generations pin ours |
| The torch engine | 350 | It is documented, and generations pin its arithmetic. It shares no arithmetic with the native one |
| Three APIs | | Two are already read as a chat, and one encoder of blocks serves both. What is left is their spelling |
| `stopped_s` | 40 | A host that [stutters within its experts](../bugs/hosts/stops-within-experts.md) would again never be replaced |
| A canary's news of answers | 200 | Without the wait, [a sixth of quick conversations](canary-sides.md) changed sides |
| The second connection for weights, and their windows | 270 | [1.34 times the floor against 2.19](weights-by-digest.md), and rows wait 5 ms and not 37 |
| Releasing held requests by room | 80 | The last first token came after [19 s and not 113](../bugs/gateway/first-ring-back-gets-everything.md) |
| Judging each key of the keys file apart | 80 | Each simpler rule fails a case. Obeying a file when it is closed locks tenants out between `>` and `>>`. Waiting until it is steady lets appends put off a revocation |
| Counting the tokens of a cut body, and spare weight files | 200 | Without them a bill, or a model, can be wrong |

The mirror, the host tier and live replacement are the largest parts left, at an estimated 500 to 900 lines each. Each is a documented feature.
