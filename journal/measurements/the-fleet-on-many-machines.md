# The fleet on many machines

## The question

Do the gateways, routing, the ledger and the weights' fan-out hold at the full traffic of 84 rings: 64,000 sessions when steady, and 50,000
through a whole reload, also while a tenth of the rings, a gateway, the leading loader and the store's primary are lost at once?

One machine cannot answer that. A busy ring takes two to three cores, so 32 cores carry about eight, and `bench control` has the fleet's
nodes but none of its traffic. The only earlier runs, [of 0.5.0](83-rings-again.md), were 94% good when steady and 83% through a reload.

**All three targets for good requests were missed,** on machines that had much CPU time stolen. The better run was 90.5%, 92.5% and 67.7% good,
and lost no stream. The worse one collapsed. No answer that was checked was wrong.

## Method

[bench/fleet](../../bench/fleet/README.md) has the scripts. The rings have the Tessaly profile, 12 stages on 6 agents, and `device_gb = 73`.
**Each ring shared one rented virtual machine,** so rows crossed machines only after a takeover. Four spare machines had six standbys
each, shared by 21 rings, and so with no mirror. Three machines each had a loader, PostgreSQL, Patroni and etcd. Every host fetched
every model, at 3 MB a layer and 31 GB in all, starting from one source. Traffic went through tunnels that use the machines' own
cores, and processors differ by up to a factor of 2.

The clients played one open loop of chat through all scenes, with three tenants. They chose a gateway at random, and resumed broken streams.
A steady scene is 120 s. The others last from the command until 30 s after it returned. Each scene ran once in a run.

The fault cut 11 machines off in silence at one instant, two minutes into a reload, and then cut their power.
They had 9 rings, 2 gateways, the leading loader, the primary and an etcd member. Two minutes later we ran `forget` on the gateways.

## Rehearsals

**On one machine,** with two idle rings, the fault failed the reload. A standby's share of the weights shrank to the stages that it was taking over,
while it was still told to stage all the others. It could not read those, and that counted as a bad model. This is fixed.

**On 11 machines** (`89c7cd96`, 3 rings), none of 61,994 answers was wrong. Two steady minutes at 3,800 to 4,000 tokens/s a ring were 93% and 78% good, and
a reload at 3,370 was 72%. One ring's machine had up to 30% of its CPU time stolen. The fault, which took a third of the rings, showed two things:

- **40 streams were lost.** They had lost both their ring and their gateway, so their resumes counted as new requests, and the overloaded rings
  refused them. [That is fixed](../decisions/routing-in-a-real-fleet.md).
- **`load` gave up, though the new generation served.** A lost gateway and a wholly lost ring could still be answering each other, so the
  loader cannot promise that the old weights are silent. Hence the `forget`.

## Run 1: the gateways' machines were too small

`1a8a7144`, on 164 machines with 48 gateways. We stopped it after under 3 minutes of load. It was 94% good at 230,000 tokens/s, and 25% at 333,000, of
which it delivered about 250,000. Both count only the requests that had ended. None of the 111,667 answers that had been checked was wrong.

**The gateways broke first, by our wrong guess.** With 3 rings a gateway had cost 68 µs a token, so we gave each a machine of 2 cores. With 84 it cost about 128,
probably since a head's message then brings about one token. Its thread ran for 66% of the time, and waited for a core for 29%, beside the tunnel.
Its profile was flat. `status` rightly said to add gateways.

Also, 23 rings' machines had over 5% stolen, and six had 30 to 64%. That was steady enough to suggest choosing the machines.

## Run 2: every scene

`8d934809`, with 96 gateways. **We rented 189 machines, and gave back the 25 that had most CPU time stolen in a probe of 25 s.** That helped little, since the theft moved.

| | Steady | Reload | Rollback | Reload with the fault |
|---|---|---|---|---|
| Offered tokens/s | 331,479 | 270,367 | 270,966 | 269,499 |
| Sessions | 66,039 | 51,668 | 54,311 | 54,345 |
| **Good, and the target** | **90.5%**; 99 | **92.5%**; 99 | 79.9%; none | **67.7%**; 90 |
| Worst minute | 88.0% | **86.8%**; 95 | 53.8% | 28.2% |
| Refused | 15 | 25 | 15,133 | 52,855 |
| Streams lost | 0 | 0 | 0 | **0** |
| The command, and its fetching and staging, s | | 371; 78 | 324 | 477; 74 |
| Later turns that lost their cache | 2.5% | 3.0% | 16.8% | 10.9% |
| Stolen from the median ring, and the worst | 3.0%; 54% | 3.5%; 22% | 4.3%; 31% | 4.4%; 23% |
| Rings with over 5% stolen | 24 | 28 | 37 | 36 |

- **None of 2,418,754 answers was wrong,** and all were checked.
- **The rejected weights took no request** that arrived after the restored generation's first token, 23 s into the rollback.
- **Usage equalled the clients' records to the token in three generations.** The other lacked one request, and the report named the 54 lost hosts and 2 gateways as gaps.

**The rings on starved machines broke first.** These are the good shares of the requests that rings took, by the CPU time stolen from their machines.

| Stolen | Steady | Reload | Rollback | With the fault |
|---|---|---|---|---|
| Under 2% | 98.2% | 98.1% | 91.8% | 80.6% |
| 2 to 5% | 95.2% | 96.0% | 88.6% | 77.4% |
| 5 to 15% | 83.7% | 85.1% | 75.9% | 66.7% |
| More | 42.9% | 72.2% | 49.4% | 47.3% |

Even the best rings missed, while carrying the others' share. So the run does not show that quiet machines would pass.

- **Routing kept feeding bad rings.** In the reload the worst group still got two thirds of a sound ring's requests. [That has since changed](../decisions/routing-in-a-real-fleet.md).
- **The steady scene was past the knee.** It fell from 94% to 84%, with sound rings at over 95% of their capacity.
- **Takeovers did harm here.** The loader took a starved machine's own links for slow, and moved single hosts to standbys. Rows then crossed tunnels,
  and such rings were 16 to 39% good. That also used up standbys, so only one of the 9 lost rings got a spare machine, where four could have.
- **The fault met a fleet that was already in trouble.** That reload began 2 s after the rollback returned, at 81% good, and was under 45% before the fault.
  A new leader answered 35 s after it. The running streams' longest gaps had a median of 1.2 s and a p99 of 21 s. The worst was 169 s:
  a stream that loses both its ring and its gateway is decoded again from its start.
- **A usage report under the steady load took 21.7 s,** against a target of 3. Idle, over 2.4 million requests, it took 1.5 s.

| Steady, the median machine | Machines and cores | Busy cores | Of which |
|---|---|---|---|
| A ring | 84 of 6 | 2.59 | Agents 1.58, stages 0.75 |
| Two gateways | 48 of 4 | 2.12 | Gateways 1.04; the rest is the kernel and the tunnel |
| Clients | 24 of 5 | 3.33 | Clients and checks 2.18 |
| The leader's | 1 of 4 | 1.63 | Loader 0.40, ledger 0.46, PostgreSQL 0.30, etcd 0.05 |

## Run 3: a collapse

`32d6542e`, which has the change of routing, on 164 machines. To fit both reloads into what was left of the budget, we did not choose the machines, and gave
rings 5 cores and clients 4. **That was a mistake: code and machines changed together, so we cannot say which made it worse.**

| | Reload | Reload with the fault |
|---|---|---|
| Offered tokens/s, and delivered | 267,861; 216,300 | 268,634; 144,513 |
| Sessions | 61,016 | 94,622 |
| **Good, and in the worst minute** | **38.3%**; 19.3% | **13.7%**; 0% |
| Refused | 135,017 | 75,106 |
| **Streams lost,** as `stalled` or `overloaded` | **27** | **113** |
| The command | Still draining after 488 s | **Failed** after 202 s |
| Later turns that lost their cache | 28% | 34% |
| Stolen from the median ring, and the worst | 6.2%; 46% | 6.2%; 55% |
| Rings, and gateways' machines, with over 5% stolen | 57; 42 | 51; 39 |

None of 1,014,054 checked answers was wrong. Another 33,545 were still unchecked when the machines went back. Our script began the second reload
before the first had ended, so the scenes overlap, and a stream may be in both counts. We hung up on 151,644 open requests, and gave up on the usage report after 30 s.

- **It was overloaded before the first reload began,** at under 50% good, after a warm-up of only 75 s. Even the seven rings with under 2% stolen were only 68% good.
- **The change of routing is a suspect.** It moves later turns off rings that miss their gaps, and 28% lost their cache, against 3% in run 2. Where most rings miss,
  that adds prefill to an overload. But overload alone took that share to 17% in run 2's rollback.
- **After the fault almost no request was good, and that had not mended after 130 s.** The share was under 5% just before it. Later, `status` had 59 broken rings, counting each
  generation's, 43 sick hosts and 56 full gateways. Surviving machines timed out when dialling each other, while the rings used less and less CPU time, and no node logged a
  traceback. That suggests congested tunnels, perhaps kept so by redials and replays. We did not find the cause.
- **One standby's link failed the whole load:** "host r15h1 gets no full-size probes from host s3h3". The old generation stayed.

All runs together took 938 core-hours. [The verdicts](the-fleet-on-many-machines.jsonl) of runs 2 and 3 have the good share of every 10 s.
