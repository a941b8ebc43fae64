# Idempotency keys that outlive the store

## The problem

A key is bound to a generation in the store, and only there. With SQLite the store has one disk, and
after its loss a resend looked like a new request. Drills saw a newer generation answer such resends,
and the checker excused them. The promise allows the same answer or a refusal, never another answer.

## Options

| Option | Verdict |
|---|---|
| Refuse every unknown key for 24 hours after a loss | Safe where the loss is known, at the price of a day's outage for every client that sends keys. And an old copy is not known for one if no load has happened since it was taken. |
| Refuse only once a second generation is in play | The same outage, from the next reload on. |
| Rebuild the keys from the ledger's requests | The ledger shares the disk. |
| Sync each key on the gateway too | A sync before every first token, against a fault that needs two machines to fail. |
| Log each key on the gateway, unsynced, and give the log back | Chosen. Nothing is refused, and the nodes are the second copy, as they are for the journal. |

The store never has to know that it lost anything. Each new link begins with the newest 500 keys,
which are inserted if absent, and the offer goes on only while some were.

That rule for stopping was wrong twice on paper, and each case has a test. An offer that was cut off
finds its own first page present the next time. And a client that resends one old key 500 times fills
a page that an old copy has. An independent check then found it wrong a third time, on real processes:
a client had sent its last 500 requests to two gateways, so one restored the other's first page, and
600 older keys got a newer generation's answer. Restored keys now carry a mark, a millisecond added to
their time, and never end an offer. So until 500 new keys are bound, each new link offers them again.

## What it costs, and what is left

A loader holds keyed requests for 1 s after the first gateway has dialled it, and for 5 s if a gateway
in its journal stays silent or the journal was lost. The time runs from that first gateway, and not
from the loader's start, so that a loader which stalls at its start does not use it up. A gateway
appends 49 bytes for each keyed request, and keeps them for 25 hours.

Waiting for a silent gateway without end would close the rest of the gap, but then one dead gateway
and any restart of the loader would stop all keyed requests.

The simulator now loses keys with the journal. 600 runs gave back 109, and none broke the promise.

## More copies

That left a key forgotten if the store lost it while its gateway was away. It counted as two faults,
but it is one where the loader and a gateway share a machine.

| Option | Verdict |
|---|---|
| Wait for a silent gateway only once a loss is known | An old copy is often not known for one, and a lost journal does not know which gateways to wait for. |
| Send each key to every gateway | The loader's sends grow with keys times gateways. |
| Send each key to two more gateways | Chosen. It needs no new message: a gateway of 0.2.0 already logs a `Bound` that it did not ask for. |

The copies are not waited for, so they cost a request nothing. A key is now forgotten only if every
gateway that had it is away or has lost it too, and the checker excuses no less than that.

The log was written and read on the gateway's event loop, where a stalled disk would have held up
every stream. It is now used on a thread, in batches. Questions to the store pass through the same
queue, or on a new link one could overtake the offer that holds its own key.
