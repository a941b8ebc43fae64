# Swaps, drains and rollbacks

## A swap stages its weights first

**The problem.** A swap read the new weights only after the old ring had stopped. So the ring was silent
for the load time plus 2 s, which for a real model is minutes, and a checkpoint that could not be read
was found while clients waited.

| Option | Silence | Verdict |
|---|---|---|
| Read after the drain | Load time plus 2 s | Replaced |
| Read during the drain | Whatever of the read outlasts the drain, plus the copy | Saves one load time of the reload's length. But the drain refuses requests and cannot be undone, so a bad file would cost an outage. Not built |
| **Read on every host, and then drain** | The copy | Built. Only the operator waits for the read |
| Change the weights inside a running stage | The copy | A stage would no longer have one generation for life, on which the fence rests. Not built |

Each slice has a deadline of its own. A host reads two at a time, so one deadline for all would fail
a host with many stages.

One run of `bench swap` (3,000 tokens/s, shaped hosts, on a 32-core machine with a load average of
70 to 120) had this from the old ring's last moment to the new one's first request:

| Step | Seconds |
|---|---|
| The old stages stop, and the loader places the new ring | 0.20 |
| Parked processes attach, and copy 23 GB each | 1.17 |
| A heartbeat, the probes and the survey of the cache | 0.44 |
| The trial chat of three tokens, and the commit that makes the ring serve | 0.42 |
| In all | 2.23 |

Clients saw 3.1 s of silence. So the aim of 2 s was missed, and the guess that the copy would be nearly all of it was wrong. The
trial stays: it is all that stands between a model that cannot answer and its clients.

The drain took 138 s, which is one answer of the longest length at the target gap. In its last 70 s
about 450 requests were refused because they could not end in time. That cost comes with having one
copy, and grows with the gap between tokens. The same run refused more for want of CPU, so it gives
no share of good requests.

A swap can still fail after the old ring has gone, on a trial or a device. The command used to load the
old weights again, so nothing served after `--no-wait`, a timeout or Ctrl-C. The loader now journals
what it owes in the record of the failure (`loader/restoration.py`).

## A drain has no deadline

**The problem.** `drain_s = 180` cut every answer of 2,000 tokens or more, with no fault anywhere. Any
other number only moves that line. But a drain with no deadline must end some other way:

- A ring that completes no row is given up once its requests have timed out.
- A gateway that is cut off from the loader never hears of the drain, and would feed the ring for ever.
  Heads could refuse it, but it cannot use the new ring either, and the old weights are still right
  answers. So it gets 180 s after the other gateways have left.
- After a rollback the old weights are not wanted, so there the heads do refuse its new requests.

A one-ring swap used to give a silent host up after 5 s, to shorten the outage if the host was dead.
That cut every stream when it was only paused. The swap now waits as long as the streams do, so a host
that is really dead costs `stall_s`, unless a standby takes over.

## A rollback keeps today's hosts

A stored plan names the hosts of its day. Loading it whole undid failovers, and put stages on what had
become the spare. A rollback is nearly always about weights, so it now takes from the earlier load the
weights, settings, limits and split, and from today all that describes the machines.

## Room for the journal on a full disk

A move needs a commit, and the ledger shares the journal's disk. Only the last option was built.

| Option | Fails when |
|---|---|
| The ledger stops short of a full disk | Something else fills it |
| Free pages inside the SQLite file | The loader restarts, since SQLite makes its log and index anew. Or the file system copies on write |
| A file that is deleted when a commit fails | The ledger takes the room first, once and for all |
| **A file that lends each commit 256 KiB, and then grows back** | Others take the lent room in that moment, about 30 times over |

It is lent on every commit and not only on a full disk, so the rare case runs no code of its own.

## A quicker round while the last ring drains

The requests that a swap refuses are those that would span the switch, so they scale with the gap between tokens. The
planner kept 75% of prefill's room whatever the demand, so the gap stayed at 170 ms while the gateway refused nearly
every prompt. Capping that room by the demand everywhere made first tokens slower at light load (430 ms against 273).
It is now given up only while every generation on the devices drains. Good shares at 3,000 tokens/s were 71.6 to 73.9%
before (three runs), and 75.1 and 76.1% after. A third run had 9% of its CPU time stolen, and gave 54%.

## Faults in a drain, from the tenth check

Each was reproduced on the cores, by a test that fails without its fix.

| Seen | Cause | Now |
|---|---|---|
| After a host's loss in a swap's drain, requests with no token ended as `stalled`. | Only the generation that they had first tried could extend their wait. | At that limit they drop their draft, and wait for the new load as a new request does. |
| Found beside it: a request that had waited over `stall_s` for a load ended within 0.5 s of the load's start, unless a token came first. | Its wait counted as the new ring's stall. | The clock starts again when a load is first given the request. That is once for each load, so the wait stays bounded. |
| After a live move in a drain, resends got `no_ring`. A stream would also have been cut if the old placement had then broken. | The new placement had no session, so the gateway reported it drained and never used it. | It stays open while the gateway has a session on the outgoing one. |
| A `drain_s` of at most `queue_s` refused every resend. | The estimate always allowed for the longest queue. | A resend is also taken if its whole `max_tokens` fits after the ring's present wait. |
| A returned host did not become a spare while its ring was broken. | Its proof timed a link to the lost host, if that was its neighbour. | Links to suspected hosts are not timed. The move still needs its own links to work. |

Rejected:

- Only a longer limit for the stranded requests. Their sessions would keep the broken ring's drain open for twice the load
  time, and so delay the load that they wait for.
- A shorter allowance for the queue in a short drain. It would take resends of unknown length, and cut them.
- Skipping `spare_after_s` for a broken ring. That wait is what keeps a host that comes and goes out of a ring.
