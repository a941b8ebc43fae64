# One lease for a gateway

The problem: a gateway that was forgotten while it and an old ring were only cut off served old weights after a load was
complete. A gateway that restarted with no loader refused everything after 60 s. Both had tests that were expected to fail.

Three things cannot all hold: serving for ever with no loader, completing a load after a rack is destroyed, and never
serving old weights. A cut looks like an outage to the gateway, and like a loss to the loader. Only time separates them.

| Option | Verdict |
|---|---|
| `forget` vouches that the gateway is off (0.10.0) | An operator cannot know that across a cut, and a mistake gives wrong answers |
| Wait for a host of the old ring for ever | No load would complete again after a rack is destroyed |
| A lease of minutes | The loader's outage would become the service's |
| **A lease of one day, which a restart keeps** | Chosen. Someone can mend a loader within a day, and only the word "complete" waits |

## The gateway's side

The lease runs from when the gateway *asked*, so a reply that waited in a paused socket gives nothing. It uses the clock
that counts from boot. It is kept in the memo with the boot's id, so a restart keeps it and a reboot does not. It is checked
where a request gets its ring. A check on arrival missed requests that wait at a new gateway, which has an assignment just before its lease.

My first idea was to renew only on a confirmed commit. Then a gateway that reboots while most copy holders are away
could not serve at all. So the loader grants what is left of the day since its last confirmed commit. That opened a hole: a
new gateway's enrolment may be lost with the loader's disk, and the next leader would not wait for it. Such a gateway gets no lease until its enrolment is confirmed.

## How the loader counts a day

| Option | Verdict |
|---|---|
| A review's timer, as the 66 s had | It starts again at each stall and each change of leader, so it might never end |
| The Unix time of the retirement | A leader whose clock is a day ahead would complete the load at once |
| A count for each absent gateway | A gateway that died a week ago would hold up nothing. But forgotten and replaced gateways each need an entry with no name to key it by |
| **A record for each ten minutes of a leader's own clock, counted on each retired ring** | Chosen |

It takes 146 records: 144, one that may have begun before the retirement, and one for clocks that differ in rate by up to 0.7%.
So the wait is 24 hours and 10 to 20 minutes. Time with no leader does not count, and a change of leader loses up to ten minutes.

## How it was checked

A real gateway and host that are paused, forgotten and woken with no loader refuse a request, under a lease of 10 s. Without the
gateway's check they answered it. A one-off run of the simulator had a lease of 6 s, and cut a gateway and a ring off in 110 seeds.
It then forgot the gateway and loaded other weights. No promise broke. With the loader's wait set to nothing, one seed gave a stale answer.

## What it costs

`load` still exits with an error if a gateway and a whole old ring are lost, since its success says that no old weights
answer. It no longer needs an operator, but it takes a day where `forget` took 66 s. The same holds for a silent gateway beside a ring
whose every host has been replaced, and for a gateway that is absent from a `recover`.
