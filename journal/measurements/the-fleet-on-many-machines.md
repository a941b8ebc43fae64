# The fleet on many machines

## The question

Do the gateways, routing, the ledger and the weights' fan-out hold at the full traffic of 84 rings: 64,000 sessions when steady, and 50,000
through a whole reload, also while a tenth of the rings, a gateway, the leading loader and the store's primary are lost at once?

One machine cannot answer that. A busy ring takes two to three cores, so 32 cores carry about eight, and `bench control` has the fleet's
nodes but none of its traffic. The only earlier runs, [of 0.5.0](83-rings-again.md), were 94% good when steady and 83% through a reload.

## Method

[bench/fleet](../../bench/fleet/README.md) has the scripts. The rings have the Tessaly profile, 12 stages on 6 agents, and `device_gb = 73`.
**Each ring shared one rented virtual machine,** so rows crossed machines only after a takeover. Four spare machines had six standbys
each, shared by 21 rings, and so with no mirror. Three machines each had a loader, PostgreSQL, Patroni and etcd. Every host fetched
every model, at 3 MB a layer and 31 GB in all, starting from one source. Traffic went through tunnels that use the machines' own
cores, and processors differ by up to a factor of 2.

The clients played one open loop of chat through all scenes, with three tenants. They chose a gateway at random, and resumed broken streams.
A steady scene is 120 s. The others last from the command until 30 s after it returned. Each scene ran once in a run.

The fault cut 11 machines off in silence at one instant, about 30 s after the new generation's first token, and then cut their power.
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
