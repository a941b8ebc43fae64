# Moving stages within a generation

## The problem

A ring's hosts were fixed for its generation. With one ring, a host killed under load left 531 streams
silent for 60 s and then failed them, even when the operator loaded an edited plan at once: their
answers belonged to a generation that could not come back. Under `swap` the loader spent 54 s draining
that dead ring.

## Where the placement lives

| Option | Verdict |
|---|---|
| A new revision of the load, with other hosts | Revisions merge by taking the highest, but an agent knows only its own rings. A move of one ring would be lost behind a later revision that another ring's host remembers. |
| A new ring under another name, as amendments allow | All stages start again, and hosts need room for two copies. |
| **A tombstone that names the next placement and its hosts** | Tombstones already only grow, are signed, merge in any order, and travel in refusals. So a replaced host learns that it is stale from any peer, and `recover` needs nothing new. |

A restored journal can give one placement number to two sets of hosts, if no node that knows of the
first is in contact. A loader that later hears of both retires both, under the next number.

A host that a move brought in cannot show that an earlier placement has stopped. A one-host ring on a
replaced host and a gateway that is cut off would otherwise go on answering after a later load had
completed. Such hosts are therefore no witnesses of a ring's retirement.

## When to give a host up

A fixed timeout forces a choice. At 3 s, every longer pause costs the spare and all caches. At 15 s,
every real failure costs 12 s more, and the whole allowance over a plain restart of a stage is 4 s.

So the standby begins to load as soon as the host is missed, and the decision waits until it has loaded.
Any pause shorter than the load time costs no move, and a real failure pays only for being noticed.
`lost_s` is a floor, for models that load in no time. A host that keeps returning just in time would
break its ring for ever, so the third return in ten minutes does not count.

## Wrong guesses

- "A closed link and no report from the head mean that the ring is broken." The simulator found, in 2 of
  600 seeds, that three resets of 0.2 s on a one-host ring's link to the loader counted as three flaps
  and moved a ring that had never stopped answering. A host now has 1 s to dial again, and a gateway's
  word that the ring answers outweighs the loader's silence.
- "A draining ring that has lost a host which the new plan does not use can be retired after 5 s." A
  test that pauses the head for 20 s across a reload then lost 439 streams that used to resume. Silence
  cannot tell a pause from a death. The ring is now given up early only if the host closed its link, or
  if a swap is waiting for the room.

## A plan file that is out of date

After a move, the operator's file still names the old host. Rewriting every later plan in silence would
be guessing, and obeying it would put the ring on a dead machine. The loader uses the replacement only
if the plan itself lists it as a standby, refuses otherwise while the old host is silent, and says so
when it does move back. `--keep-hosts` is the operator's way to name today's hosts without editing.

## A swap of the only ring

A swap cannot load before the old ring's last answer has ended, and an answer cannot change its
weights. So the outage was the longest running answer plus the load: 41 s for a load of 10 s.

| Option | Silence | Cost |
|---|---|---|
| Take nothing while draining | The longest answer, and the load | Every request in that time waits or is refused |
| Cut the drain short with `drain_s` | The load | Cuts answers that have begun |
| **Keep taking requests that will end before the running ones** | The load, and about 2 s | The ring stays loaded, so its longest answer ends later |

With the chat mix at 1,500 tokens/s and a load of 10 s, on a busy machine, the drain took 104 s and
about 130 s in two runs, and the ring answered throughout. In the first, 235 requests that had to wait
were refused after `queue_s`, some only because the gap is 12 s. Gateways now hold them while the next
ring is on its way. In the second, 135 were still refused as overload when the backlog arrived at once.
So a swap under load is shorter in silence, but it is not free, and a chat with no `max_tokens` gains
nothing.
