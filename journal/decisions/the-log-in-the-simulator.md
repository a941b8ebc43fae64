# The log in the simulator

**Problem.** The simulated store was one perfect disk, which was now and then swapped for an old one. The checkers excused what that cost.
The log promises that one bad disk costs nothing, and a search of its own cores cannot show that the loader, the keys and the ledger keep that promise on top of it.

**Chosen.** The real `Start`, `Lead`, `Peers` and `disk.answer` run over the simulated network, on disks in memory. One list holds every record that any
leader has confirmed, and each leader must continue it. Generators stand for the shell's tasks, since the real `Writer` needs an event loop.
A lease's day is cut to 60 s, or to 10 s in the runs that aim at it.

**Cost.** The package grew from 5,127 lines to 5,694, though it was meant not to. The log's share of a run is about 7% of its time.

## What it found

| Seed (commit) | Finding | Outcome |
|---|---|---|
| 879, 893, 366532189968 (c2490665 and before) | A load now has a commit to itself. A move that ended before its rings were added put them on a host that the plan does not name | Fixed. A first fix only added a note, which hid the misplacement from one checker and not from the other |
| 551979026566 (d67407b1), 366532188727 (c2490665) | Two reviews were skipped that had work to do | Fixed |
| By reading | A `recover` that was sent again gave up the copies of a sound log | Fixed |
| An aimed run | A loader on its first image confirmed records alone. The mix had left that image out | Fixed in the log, and the image is in the mix |
| An aimed run | After that fix, such a loader still dropped an unload when it caught up | Fixed |
| 898 | That fix made `recover` from an empty log wait for ever | Fixed |
| 45362043902 (83388f89) | A loader on an empty disk cannot name the hosts that an unload missed | A stated limit, which the command now says |
| 45362045193 (83388f89) | An unload beside the log never reaches another loader, if no node that heard it returns | A stated limit. The checker does not excuse it |
| 493831706850 (712f2345) | The first image and a node with no memory look like a new cluster | A stated limit: that is two bad disks |

## Fresh seeds

| Commit | First seed | Runs | Failed |
|---|---|---|---|
| d67407b1 | 551979026000 | about 900 | 2 |
| c2490665 | 366532187000 | about 3,900 | 11 |
| 83388f89 | 45362042000 | about 3,650 | 5 |
| 712f2345 | 493831706000 | 10,000 | 23 |
| d780ebaf | 213763405000 | about 1,750 | 6 |

Of the 10,000, 627 had an old disk of the loader and 584 an empty one, 752 and 722 those of a holder, 1,430 a blackout, 483 a move with most holders away,
and 1,457 an unload with no copy. Their 23 failures were these:

| Runs | Cause | Outcome |
|---|---|---|
| 8 | The simulated operator did not see a halt that no node had confirmed | Mended. Seven then passed. In the eighth, a halted loader also chose no holder, which has changed since |
| 6 | The simulator's own records: twin machines, a name, and unloads that were taken for lost | Mended |
| 2 | The faults broke the rule of one bad disk, and a confirmed record was lost | The mix now keeps to the rule |
| 2 | A fresh load waited for the lease of a forgotten gateway, as it should | The check now requires that it completes by itself |
| 3 | The unload that another loader never hears of | Open |
| 2 | [A host that recovers after a load](../bugs/loads/freed-host-joins-a-ring-unplanned.md) | Open, as before |

The last six came after the excuse for numbers had gone. These four were traced on d780ebaf, and each passes there with only its fix added:

| Seed | Cause | Outcome |
|---|---|---|
| 213763406305 | Two loaders. The second saved a load, and every copy went back. The first then led, and the old mark in its machine's memory vouched for the log. The repeated losses were a wrong guess: one is enough | Fixed. That mark vouches only for a store that no other loader can lead |
| 213763406603 | Every copy went back 0.4 s after a save, of which no node had heard. Running nodes vouched for a log that the loader's own memory contradicted | Fixed |
| 213763406738 | After a blackout, only a rebooted gateway heard an unload with no copy, and dropped it. Another loader led next | Fixed. Rebooted nodes keep the unloads that they hear of |
| 213763405873 | A snapshot had an unload among its unconfirmed records. The simulator took it for lost, and blamed the loader for obeying it | The simulator's error, mended |

The second showed that a node which ran on proves little, since it may have missed the save. A lone store now needs most copy holders to have run on.
That leaves the replicated store, which has no holders, and disks that go back under running holders. This is a [known issue](../../README.md#known-issues),
and the checker does not excuse it. Numbering every new term from the clock would end it, but every restart of a loader would then make the numbers jump.

### After 0.11.0

| Commit | First seed | Runs | Failed |
|---|---|---|---|
| 7d8235ae | 708325282000 | 4,500 | 2 |
| 7243163d | 290523839000 | 2,500 | 2 |
| 3cc1ca6a | 947424523000 | 1,000 | 1 |

| Seed | Cause | Outcome |
|---|---|---|
| 708325282350 | The simulator did not run a standby's handover of unloads | It does now, and a run is not settled until that is done. The seed passes, with two unloads handed over |
| 708325283541 | [A backup halted again](../bugs/store/recovered-backup-halts-again.md) | Fixed |
| 290523840254 | [Two loaders took turns for ever](../bugs/store/two-loaders-on-a-first-disk-take-turns.md) | Fixed |
| 947424523917 | After two `forget`s only the loader and one node held the log. The mix put back the first and emptied the second, which is beyond the store's rule. The loader rightly waited for an operator | The mix pairs those faults only while three nodes hold the log |
| 290523839742 | A stage that woke between two layers ran the next one after its lease had ended. Its output was held | Fixed: a stage checks its lease between layers |

A profile of six runs showed no cheap way to make them quicker. The agents' invariants take 18% of the time, and no one function takes over 2% by itself.

[Six trials on real processes](../experiments/log_and_weights_under_faults.py) combine rotations, the handover, late copies and restores with
other faults. One found that [a rotation could stop the replicated store](numbers-after-a-restore.md#the-rule).

### Before 0.14.0

Four of 10,000 fresh seeds failed, and each was traced to the simulator or its checks. After those mends, two of another 10,000 failed:
192281700438, whose loader still waits for `h2` long after the last fault, and 192281701950, which has a misplaced stage. The next section has their causes.

Seed 725465697768 lost confirmed record 17. A `recover` was sent again to a restarted loader while two of three holders were down, and gave up
their copies at record 16. The loader and the third holder confirmed records 17 to 22. Then the third went down, the loader's disk went back to
record 16, and the two returned with their copies. Those three disks are just what a reboot beside one dead holder leaves, so the loader must start.

The mix counted a copy that `forget` gives up as old, but not one that `recover` gives up. Now it counts both, and refuses this seed's old disk.
The counts of 100 seeds from 46717139000 are the same before and after. On real files, the given-up history serves until the third holder returns,
and then the later era replaces it.

The guarantees now say that a given-up copy counts as an old disk. A `recover` now names the nodes that were absent when the operator agreed,
and is refused if the log awaits another that has gone since. A first version sent the awaited copies instead. It would also have refused when a late node showed a better log.

### 0.14.0

| Seed (commit) | Cause | Outcome |
|---|---|---|
| 192281700438 (5f66272b) | [A recovery kept the log's era](../bugs/store/recovery-kept-the-era.md) | Fixed, in both stores |
| 192281701950 (5f66272b) | [The checker missed a ring's return](../bugs/loads/checker-missed-a-returned-ring.md) | The checker's error, mended |
| 18624993016 (5f66272b) | [A stand-in passed for a returned host](../bugs/hosts/stand-in-passed-for-a-returned-host.md) | Fixed |
| 75431089673 (5f66272b) | [A repeated `replace` left a waiting load](../bugs/hosts/repeated-replace-spares-a-waiting-load.md) | Fixed |
| 976007506580 (ce1ddfab) | The faults destroyed both disks that had confirmed records 28 and 29 | The mix now keeps to the rule |
| 612213485765 (37fe2d4a) | [The checker missed that a later generation had freed a host](../bugs/hosts/checker-missed-a-freed-host.md) | The checker's error, mended |
| 155716075602 (eb329ae9) | [Two hosts started their stages in an order that the checker did not expect](../bugs/hosts/checker-missed-a-freed-host.md) | The checker's error, mended |
| 155716075785 (eb329ae9) | [A replaced host passed for a returned one](../bugs/hosts/stand-in-passed-for-a-returned-host.md) | Fixed |
| 897590172586 (a3575ea0) | The checker took an old `Recovery` record for a new one | The checker's error, mended |
| 166946360518 (9a5db010) | An unload with no copy was delayed by a blackout | A stated limit, which the checker now knows |
| 166946364365 (9a5db010) | After a recovery, the ledger ignored a run with an empty log | Fixed |
| 166946364741 (9a5db010) | The loader's own rollback began on a standby, and then moved to the recovered host of its plan | The checker's error, mended |

The last four came from 6,000 seeds on a3575ea0 (1 failed) and 10,000 on 9a5db010 (3 failed). Another 4,000 on 54078ac2 passed.

**With all of these mended, 10,000 fresh seeds from 245147419274 passed on 227064f9.** At the earlier rate of about 2 in 10,000, that was partly luck, and more seeds will probably find more.

The first eight came from 4,500 fresh seeds on 5f66272b (2 failed), and 16,200 on later commits as the fixes went in (4 failed). Another 400 were aimed at lost logs,
made 513 recoveries and passed. That is still about 3 failures in 10,000, each with a new cause. Five of the six were about where a stage may run.

In 976007506580, only the loader and h2 held the log. A new machine took the name h2, and its disk filled at record 27. The former machine came back, took the
link for copies, confirmed two records and died. 1.7 s later the loader's disk was emptied, and the loader started from the new machine's copy.
The mix already spared the loader's disk while a former machine ran. Now it also counts the name's copy as old if that machine dies with later records.
The counts of 100 seeds from 46717139000 are the same before and after. The loader does not tell two machines of one name apart as holders, which the guarantees now say.

In 897590172586, h3 was frozen with a page of the log in its socket, and every copy was then destroyed three times. h3 woke and wrote that page, and the loader
started from it. It rightly halted on h1's later mark. But the page held an earlier `Recovery`, so the checker held the store to be sound again.
Only a recovery that was first written after the last loss now ends that loss.

In 166946360518, l2 took an unload while two of three holders were destroyed, and said that it had no copy yet. Only h2 heard of it, and h2's machine was replaced.
After a blackout l1 led, and started that generation's stages. l2 handed the unload over 1.4 s later. The guarantees state that delay, but the checker
excused only the loss of the loader's disk. It now also excuses an unload that, as a term begins, only another loader remembers. The run still cannot settle until it is handed over.

In 166946364365, a gateway sent one token and lost power before its first checkpoint. Every copy of the store was then lost. The ledger took an empty log of an unknown run
for that of a node which never reached a loader. The report had the gap of the store's loss, so it never claimed to be complete, but it had no gap for that gateway. Now it has.

`history` lacked an unload if a node's tombstone reached the leader before the standby's handover did. A handover now asks for the event. Noting every `unload` of a
retired generation would be simpler, but such events decide whether a `promote` is a repeat. So the event is still missing if only nodes remember the unload.

## The checkers

- Gone: the excuses for rows under a recovery's gap, for a number given out twice, and for any key, row or load lost with the loader's disk.
- Looser than in 0.10.0, by design: after every copy goes back, a loader may command before most nodes have joined. A key may then get a second answer
  though its gateway kept its disk, since gateways keep no keys.
- A second reading found four things too loose. A waiver excused second answers that had come before it. A lost disk excused unloads that were asked after it.
  No usage report was judged after an unnoticed loss of every copy. The loader's old disk never met a holder's empty one, though an empty copy has no vote. All four are tightened.
- A pinned seed plays another run after any change to the simulator. So the two seeds of the host that lost power pass, but show nothing.
  With that fix taken out, 60 aimed runs did not fail. Its scenes in `tests/usage` are the evidence.
- Nine weaker rules are caught, each within 30 seeds. A tenth, which logs no usage at all, was caught in only 1 of 16 runs, since the nodes' logs rebuild the same bills.
