# Several hosts at once

## The problem

A stress test by a model, and three known issues, showed the same gap: each rule assumed one fault at a time.

| Case | Before |
|---|---|
| Two hosts hang, slow down, or are cut from the ring | Taken for a shared fault, so nothing moved |
| Every host is short of CPU time, and the head starves | Taken for a fault of the head, which moved |
| A site's hosts boot 3 s apart | The standby went to the last one |
| A second host is lost while the first is back | The ring was down for the rest of `spare_after_s` |

## Who is blamed

The old rule was that evidence must single one host out. It is now that **suspects need one sound host beside them**.

A majority rule was worked out first, and dropped: a rack is two of a three-host ring. The number of standbys already bounds
what a wrong verdict costs, since a move is made for all suspects or for none.

Bad links go to the hosts that several have in common. A host between two that are cut off has two bad links too, and is
dropped because those two explain them. At first a host counted as sound only if nobody failed to hear it. With h2 and h5 of six
cut off, each accuses both its neighbours, and nobody was left. One working link now makes a host sound.

Two slow hosts had hidden each other, since each is compared with the worst that any other has lately been. That comparison now leaves out
hosts that hold the ring up at the same moment. Hosts that are slow in turn still cancel. That let a mildly slow host keep a far slower one from
the only standby, so only those within 1.8 times of the worst are suspects.

Slow links and short stops at first still needed a single host, since a shortage of CPU time gives them on several. They now count on up to half of
the ring, and stops only if no other place has a fifth as much. A link is compared with the lower median of the others: with their mean, a host of four
that was slow both ways hid itself. Their least would also find two such hosts of six, but was left untried, since one lucky link would then condemn a ring.

A partition that halved a ring made both standbys unfit for a minute, so a host that died 5 s after it had healed was replaced 38 s late. The link
that failed is now timed every 3 s. Keeping such a standby in line was rejected on paper: the move would never end, and streams wait for a move.

Blaming the fewest hosts left a ring down for good if its standbys were with the smaller side. Where links are cut, the standbys and hosts now dial each other, and the suspects
are those that no chain of working links joins to any standby. Dialling only from the standbys missed a one-way cut. Asking only the first standby would strand a ring whose standbys are split. If they are too few for that side, the
old verdict stands, since a host that returns on the larger side can still mend the ring.

## How long a suspect has

A starved head and a dead one send the same nothing, as [an earlier entry](../bugs/hosts/open-in-health.md) says. But the other hosts differ. If
most of them are slow or starting, the suspect has 10 s. The standby loads meanwhile. The price is that a host which really dies on a
starved ring is replaced 9 s later.

The first version remembered that the loader had seen the whole site dark, until the ring answered again. It failed three of five boot
orders: a new loader reviews nothing until most nodes have shown their marks, so it never saw the dark. The present one remembers nothing of
the kind. A stage that has started afresh has no cost until rows have gone round the whole ring, so the hosts that have booted say so
themselves. A ring with no host yet has no witness, and gets the 10 s if this loader has never heard from any of them.

A second wrong guess was to take slowness from the current samples. A ring that has stopped has none, so the patience vanished just when it was needed.

## A host that has returned

It is still checked, but a ring that is down does not wait for `spare_after_s`. Two hosts that both hang would trade places every few seconds, so
repeats wait 1, 3, 7 and up to 63 s. It stages the weights and gets a mirror from the moment that its old stages are gone.

## Ways back

A `replace` edited every target of the model, but for one that used the new host already. That exception is right for a takeover, since
the loader cannot know that two hosts' stages fit on one, and for an amendment, whose two rings may trade hosts one move at a time. So a
move now records whether it is part of a `replace`. Reading for the same mistake found a second: a ring that was retired before its own
move was made kept the old host as the way back.
The simulator found a third once returned hosts were used early: a `replace` whose move the loader had already made succeeded, and left the host free to return.
The fix for that missed the generation that drains, whose list of standbys is no target's.

## Measured

`ringserve bench fault`, seed 1, one run each, on 5 cores of a busy machine with under 1% stolen. Links were timed at 5 to 8 Gbit/s there, so the mirrors were slow.

| | p99 gap | Trouble | Lost |
|---|---|---|---|
| `lose-rack`, with one mirror, beside other tests | 20.2 s | To the window's end | 0 |
| `lose-rack`, with two, and that hour's changes to scheduling | 9.9 s | 10 s | 0 |
| `lose-second-host`, when the returned host still waited for `lost_s` | 26.2 s | 30 s | 0 |
| `lose-second-host`, as built | 25.3 s | 25 s | 0 |
| `lose-host-long` | 25.6 s | 25 s, and one late request at 75 s | 0 |

The second host's 10 s of loading remain, since 30 s stage only half the model. The long contexts are bound by [the mirror's link](mirror.md#long-contexts).

On real processes, nine nodes that booted 3 s apart moved nothing, with the loader first or nearly last. With one host dead for good, the ring served 12 s after the last
boot. Eight hosts and 24 bursty processes on one core moved nothing in 100 s. Two stages that were stopped together left in two moves, 3 s apart: the later one gets no rows, and so
shows nothing, until the earlier one has been replaced.
