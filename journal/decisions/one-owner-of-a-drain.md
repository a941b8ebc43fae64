# One owner of a drain

## The problem

Three kinds of node decided when a ring had drained. Each gateway latched `drained` after guessing what the other gateways
might still send (`FIRST_WORD_S`, `RETURN_S`, `CUT_S`, `DRAIN_S`). The head closed after `OPEN_S`, which had to stay below the
loader's `UNHEARD_S`. The loader ran a second protocol for broken rings (`unused`, `deserted`), and journaled which silent gateways
had been busy. Nine known issues lay where these rules met.

## The rule

The head sees every session, every answer that a gateway has not confirmed, and every stream that was cut. So it alone says that a
drain is finished, and it then refuses new answers, which makes its word safe to act on. A gateway only says which leaving rings its
own requests need. The loader uses that for rings whose head cannot speak.

| Option for a ring that is out of order | Verdict |
|---|---|
| Retire it as soon as it blocks a successor while nothing answers | Rejected. A pause of 5 s, or an agent's crash, would cut every stream in a swap. Two fault tests forbid that |
| Keep it for `stall_s`, whoever waits | Rejected. A swap round a dead host would be down for a minute with no client to gain |
| **Keep it while a request is known to wait.** A silent gateway counts only if no outage depends on it | Built |

| Option for when an empty head closes | Verdict |
|---|---|
| 2 s after it hears of the drain, so that gateways hear first | Not built. It adds 2 s to the swap of an idle ring |
| When each gateway has told it so | Not built. It needs a message, and a timer for silent gateways |
| **At once.** A gateway that has not heard yet holds a refused request for up to 2 s | Built |

## The known issues

Several contradicted each other or a passing fault test, so no rule could mend them all.

| Issue | Now |
|---|---|
| A swap round a lost head waited for a lost gateway | Mended |
| An overlap with no room cut the streams of a crashed agent | Mended. The model may be down for up to 60 s instead |
| A stream that was cut over 5 s ago got 410 | Still open. Waiting 30 s mended it, but a head cannot tell a cut from a client that pressed stop. Half the loads of a fault test then took 31 s in place of 4, and it timed out, so the wait is 5 s again. Waiting longer only for clients that send `Ringserve-Copy` was not tried |
| A load round a hung host waited `hung_s` for its memory | Mended. The dead ring drains after 10 s |
| A returned host stood by for too few rings, or for one too many | Both mended, by deriving the lists |
| A swap waits for a crashed agent's streams | A stated limit. It is the opposite of the second row |
| Under `swap`, a takeover waits for a drain on its standby | A stated limit. The cure would cut answers that make progress |
| A swap's last drain refuses long resends | A stated limit, as it was already |

## Wrong guesses

- **That `needed` is just the inverse of `drained`.** A missing name used to mean "wait", and now means "retire". After a takeover,
  a gateway still named the old placement, and the loader retired the ring under its streams. The loader now ignores the placement.
- **That one timer could serve for the head's intake and for an unheard ring.** With 270 s in place of 180 s, a destroyed ring and
  gateway held a load for 90 s longer, and nothing was gained. The two no longer depend on each other.
- **That the redesign would save some 900 lines.** The drain saved about 120. Deriving standbys saved none, since sharing them
  is new. Deadlines with owners cost 110, because each now says when it is cleared.

## Deadlines

`Review.waited` reset a timer unless every review asked for it, and reading `now` scheduled a review. So an operator's command,
which skips one reconciliation, restarted every load's deadline. Now a deadline belongs to a request, ring, move or load, and only its
owner clears it. A load's obstacles are still cleared when a full look no longer finds them, but in one place.

We tried each generation as the owner of "this standby is absent" and "this host has been sound". Both then began again at each
reload, which two tests caught. They belong to the cluster.

## Standbys

Lists were edited in the journal at five places. They now follow from the written plans and the hosts that were given up.
The first version let any live plan share a returned host, so a new plan inherited a host from the generation that it replaced.
A plan that has a standby in use used to inherit the freed host by a guess. Now `--keep-hosts` and `plan show` write that host into the list.

A returned host may stand in for another in one generation of a ring before the other has moved, so it stays in both lists. We first
allowed that for any host that stood in anywhere. The simulator then moved stages back to a host that an operator had replaced (seed 771234).

## Checkpoints that come faster than a reload

`--next` is one more pointer in the intent, so it survives a loader's restart, and a rollback clears it.
We did not let a newer load replace one that only waits for room: with a steady stream of checkpoints it might never finish staging.

The simulator found three faults in the first version. A waiting load followed a move with no note, started on a host that had
been replaced meanwhile, and waited for ever for a rollback that had been unloaded. It is now placed when it starts.

One run of each, on real processes with a reload of 33 s and five checkpoints 30 s apart. No request failed in either.

| | When each checkpoint first answered |
|---|---|
| Plain `load` | Only the fifth, at 155 s |
| `load --next` | 36, 69, 103, 137 and 171 s |
