# A review of the tests that were replaced or made less strict

Done by a model that wrote none of them. It read every line that this release took out of the tests and of
`proof/`, the [ten tests that 0.6.0 made less strict](tenth-check.md#tests-that-this-release-replaced), and
the simulator's excuses.

Four checks are stricter again, and none then failed. Three of the simulator's excuses covered broken
promises that had no test and no known issue. Each has a test now, which is expected to fail.

## Replaced in this release

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_wrong_line_of_a_request_is_caught` | Yes. Its seed no longer has an unreported request in two generations | For the checker, yes. But the lines are planted, and none of 1,000 seeds had real ones. `test_ledger.py` now asks the real ledger for them |
| `test_an_id_gets_no_second_answer_when_every_disk_is_put_back` | Its set-up was: a copy of files no longer brings a number back | Yes |
| Four tests of an old journal in `test_disks.py` | No. The old forms still pass | Stricter: the loader is not told that its journal is old. Other tests in the file keep the plain copy |
| `tests/outside/operate.py` | Yes. Its judge expects the old hosts, which takes `--old-hosts` | Yes. A rollback on today's hosts is left to the loader's tests and the simulator |
| `test_rings_that_never_drained_serve_again_if_the_rollback_is_unloaded` | Yes. It required rejected weights to return | It left out a gateway that saw the rollback serve. That has a test now |
| `test_a_head_takes_no_new_request_from_a_gateway_that_missed_the_rollback` | Yes. It let in a resumed request that had no token | Stricter |
| `test_a_cut_does_not_make_tcp_wait_ever_longer` | Yes. It counted tries in a fixed sleep | Yes. Without the socket's limit it fails, with a pause of 3.3 s |
| `test_a_body_is_charged_for_its_values`, itself new | No | No: 200 bytes a value had become about 30. It asks for 200 again |

`test_rare_runs` leaves out the new last act, which only keeps those runs as they were. The safeguard of a
load's completion names another test; this review read that change, and did not run it.

One rule is wider. A simulated rollback whose standby is in use may use any host that an earlier plan gave
that ring, where only the freed host should do. It stays, since the history does not say which host that
is. The other changes follow the code or add cases. No seed was changed.

## The ten of 0.6.0

| Test | Verdict |
|---|---|
| Rows that a lost disk had passed on | Harmless. Nothing promises a gap's size, and the rows must still be exact |
| A late report, and lost gateways | Harmless. A gap is promised there, and the bills must still be exact |
| `tests/outside/judge.py` | **Stricter again.** Inside a gap it passed any bill, even one that was too high. A whole answer's bill must now be a lower bound. A forged extra token passed before, and is caught |
| `/health` after a restart on other bytes | Harmless. About 4 s is promised |
| A killed agent's stages | Harmless. Each must be dead or adopted, and `test_keeper.py` requires adoption |
| A replaced machine's totals | Harmless. A complete report up to now is still required before the kill, and the kill rightly leaves a gap |
| The history checker's hosts | **Stricter again.** A host of the plan may take another's stage only after its own were seen on a spare. Seeds 0 to 999 pass, and so does a second takeover on real processes |
| The history checker's client | **Stricter again.** It excused a missing generation header after 30 s, but gateways send early headers only after 40 s. It is 39 s now |
| The simulator | The excuse for a changed period had already gone. The lost `undrain` is [below](#the-simulators-excuses) |
| A passing overload | It stays. The longest wait is 9.98 s, and 42 of 940 are over 8 s. That is slower than 0.5.0, but is the rule: a late prompt lets others pass for `queue_s`, 10 s |

## The simulator's excuses

Each is judged from what really happened. The new tests are in `tests/loader/test_known_issues.py`, and
each passes if the journal is left alone.

| Excuse | What it covers |
|---|---|
| An unload, or a fence, lost with the journal | **An unload that no node had heard is undone, and the generation serves again.** New test |
| An undrain lost with the journal | **The host is drained again.** New test |
| An undrain of a host that an old journal lacks | **After a block snapshot, a real host that is away is refused as unknown.** New test, with `drain` |
| A ring lost with the journal; an unload with a host that it never knew | The stated limit of a lost journal: it knows only what nodes remember |
| An unload or a fence with two machines of one name | A known issue, with its test |
| A canary left by its operator | Harmless: a held load waits for a decision |
| A closed period that is refused since it changed | Allowed only after a loss, and a refusal is what is promised. It came in 40 of 1,000 runs |

No run loses both the journal and agents' disks. With both kinds of fault offered in every run, seeds 0 to
299 passed. That was not kept, since it would change every seed's story.

## Seed 844101770200, "a stage on two hosts"

**It was the simulator's mistake.** The seed fails on `40ec680` and on 0.5.0. On the first, stages of ring
`west` cannot start on h3, which has other weights, so the loader moves them to h2:

| Time | What happens |
|---|---|
| 24.577 s | The hand-over is journaled. h3's two processes are `outgoing` |
| 24.677 s | The loader has decided to retire the old placement, and shows them as `stopping`. The record is not committed yet. The simulator looks, and calls the cluster settled |
| 24.697 s | The record is committed |
| 24.701 s | h3 stops both processes |

No request was open, and a live move has a process on both hosts by design. The simulator waited for
`incoming` and `outgoing`, but not for `stopping`. With only the line of `5218619` added to `40ec680`, the
same story passes. That line hides nothing: a stage that stays `stopping` fails the run after 150 s.

The seed's passing never showed this. It already passed on the commit before `5218619`, with another
story, and today it has no move at all. Any seed in `test_rare_runs` may have lost its story in the same
way, so a bug needs a test of its own.

## Seed 311436641970, "healthy stage disturbed"

It is the one failure in 3,000 runs from seed 311436641899 on `f777e04`, and the fault was the checker's:

| Time | What happens |
|---|---|
| 3.000 s | The process list shows stage 0 of ring `west` on h2, as pid 11 |
| 3.548 s | The operator replaces h2 by h1. The stage on h2 is stopped at 4.507 s, as it should be |
| 5.830 s | The operator replaces h1 by h2, which starts the stage again |
| 5.831 s | The next process list shows it on h2, as pid 36 |

Both moves were asked for. The checker excuses a new process if it has seen the stage on another host, or if a replace was under
way at the earlier list. Here the first move began and ended between two lists. The checker now also excuses a replace that
succeeded and a later one back to that host, if both began between the two lists. One without the other is still convicted
(`test_a_stage_may_start_anew_if_it_was_moved_away_and_back_between_two_lists`). The seed passes.

## A second review

Another model, which wrote none of the changes, read what `bfb9cbd..76be55b` took out of the tests and of `proof/`, and what
`325b3d3..bfb9cbd` took out of nine more test files. Three known issues had no test that was expected to fail. Each has one now.

| Test or excuse | Verdict |
|---|---|
| `test_a_period_stays_the_same_when_its_digest_is_lost_everywhere` | **Back, and expected to fail.** Its successor keeps a host's copy, but the bug remains when that is lost too |
| The history after a lost journal | Stricter for what was fixed. **What is left had no test**: `test_the_history_outlives_the_journal_and_every_gateway_s_disk` |
| `test_a_drain_waits_for_a_gateway_that_fell_silent_in_mid_answer` | For a swap it asserted only that the loader does not wait, which loses streams. **The opposite case is now expected to fail.** The two cannot both pass |
| The checker: a move away and back | Sound. It needs a move away that succeeded and a later one back, both between the two lists. It does not ask that the second succeeded |
| The simulator: an unload in a failure's commit | As strict. It asks the journal in place of a status that is ahead |
| The simulator: power loss, and ends of links | The first is a harsher fault. Every end of a link counts as a close, so no seed tries a reset in a drain |
| A slow ring's turns | Stricter. The bound of 180 s is back, on the same workload, and is expected to fail |
| A full disk with no spare record; a resend with another label | The old tests asserted the bugs. The new ones are stricter |
| Memory that changes under a stage | It now excuses the stage's restart, which is the remedy, and demands a complete answer |
| A request that waits for a swap | It waited 900 s, and is now refused at 180 s. A stated time is promised, and a refusal is allowed. Both sides of the limit are checked |
| Dropped runs, in `test_ledger.py` | The node is now silent, since with every log there nothing is missing. That case is asserted too |
| `test_a_stage_needs_no_room_on_a_copy_on_write_disk_for_a_row` | Weak. It checks where the record lies, and fills no such disk |
| Pins, `attn_factor`, masks, grammars, the store, rollbacks, backoff and the rest | As strict, or they only follow the code |

**Without their fixes.** Each fix's new tests were run on its parent's source, and at least one failed for every fix that has any.
`44941a9` has none. The tests of `1c7a543` and `d69a039`, and those of restored databases in `f3c744b` and `e235ac3`, failed only for
want of a new name, which does not show the bug. One test of `d69a039` on real processes was stopped after 50 s with no verdict.

**The guarantees' limits.** Each that was added or reworded since `325b3d3`, and is wider than before, has a known issue and a test. That a failed `swap` or
`rings_at_a_time` leaves moved rings on the new generation was already in that release's manual.

**The bugs' entries.** Every test that they name exists. 86 did not use the word "cost", and now say that it was not measured. That was
checked by a script, and the entries were not all read.

## A flood that did not have to be refused

`test_a_flood_and_a_huge_prompt_starve_no_other_tenant` failed once in CI: it sent 300 prompts and waited for a refusal that never came.
They are 36 s of work, and a burst is taken if its predicted wait is at most 32 s, which leaves 8 s of its 40 for error in the prediction.
So the test passed only while a new ring's first estimate of its speed was less than 12% too high.

With 400 prompts, in 30 runs each, `325b3d3` took 264 to 298 and `6a4e24a` took 276 to 312. The later commit's one-row probes took 0.5 to
0.9 ms for a delay of 0.3, probably for its checks of memory, which makes the other rows look cheaper until real steps are timed. In a run
that refused none of 300, all were answered in 37.8 s, so no promise broke. The flood now has 500 prompts, which no right ring can take,
and every assertion is as it was.

It still does not bound how many prompts are taken, since on real processes that follows the ring's measured speed. The bound is on the model
ring, whose time is an input: `test_no_more_of_a_burst_is_taken_than_can_be_read_in_four_times_queue_s`. That head has measured its speed, and
takes 32 s of work. One that has run no request takes 49 s, and refuses 21 more prompts late, as in `325b3d3`.

## A third review

Another model, which wrote none of the changes, read what `c28f8e1..346f4f6` took out of the tests. In `proof/`, one line follows the gateway.
One replacement hid a bug.

| Test or script | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_prompt_whose_room_a_begun_answer_waits_for_is_not_held_to_its_share` | Yes. Its deadline needed a tenant within its share to wait for the prompt | It fails without its rule, but the old workload had gone. **That is back as a test of its own.** The prompt ends 130 s later than it did, and stands still for 59 s |
| A half-close, in `test_slow_clients.py` | No, but its hook had gone | Stricter: the bill has an upper bound |
| A bare mention of thinking | No. Its sentence passes now, in another test | Yes. Another sentence is expected to fail, and so is the old one under a strict tool |
| A gateway that cannot check an earlier answer | Yes. It demanded the bug | The branch has gone, and an install with no extras must import the matcher |
| A leader that offers the lead once | Yes. It demanded the bug | Stricter: every turn's length is checked |
| A base backup under a new loader | Yes. It deleted rows under a running server | Stricter: real backups, and restarts that must be believed |
| A move that had only begun; a period that left a resend out | No. Both old forms pass | Stricter. The report by request is expected to fail |
| A stage on a copy-on-write disk | Yes. It asked where the record lies | Stricter: a real btrfs fills. It is skipped without root and a loop device |
| The second test of a lost digest | No | It was removed. It still fails exactly as the one that stays does, which restores an old journal where this one lost it |
| `TestPeriodsWithLostLogs` | Yes. It called a gap needless when an idle host had run new rows, and lost their log | The assertions are the same, on fewer histories. An idle host has no stage to run rows, and `TestPeriods` keeps those histories |
| Two cases of an interrupted resend, and the random resends in `test_left_out.py` | **No.** They were taken for an older gateway's, but a resend by own key is not called one before its first token either | **No: they hid a double bill** that `7aa25e4` brought back. The two cases are expected to fail now, and so is a new test of the gateway. The README says so |
| Three limits of bills that were mended | No. The old forms pass | As strict, or stricter |
| A dump under a leader's ledger | Yes. It planted the second row, so no fix could pass it | Stricter: it drops the tables, which must not be made again |
| `as_block_snapshot`, three safeguards, the mirror's seals, the list of shells, `up`'s stubs | No | They only follow the code |
| Five marks of an expected failure that went from tests which stayed | No | Stricter: the same assertions must pass |
| `upgrade-fails-plug-in-tool-chats.py`, a tester's | It hid a library that the manual's install now has | Yes. Only the install differs, and it is the real one. It fails on `c28f8e1`, and passes now |
| `unsent-tokens-billed.py --pipelined`, a tester's | It took the one cancelled bill for the second request's, which now never begins | Yes, with the same bound. It fails on `c28f8e1`. Now 386 tokens arrive and 387 are billed |

**Without their fixes.** On their parents' source, all nine new cases of `1669a25` and both of `8167e12` fail on an assertion.

## A fourth review

A model that wrote none of the changes read what `346f4f6..db7fbee` changed in existing tests and in `proof/`, commit by commit.
`scripts/safeguards` did not change. Three changes had dropped a check, and all are back. One of them is expected to fail.

| Test or check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's agents follow their assignment before a delivery | Yes. A real agent gives it to the scribe first | Yes. On `fe5d07a` the bug's seed still fails with this change alone, and passes with the fix alone |
| That seed, in `test_rare_runs` | It is new | **It no longer shows the bug**: today it passes without the fix. Both cases of `test_idle_hosts.py` fail without it |
| A killed stream in a log of 0.5.0 | Yes. Its rows were in a log of today's format, which 0.5.0's ledger cannot have read. That form still fails | It has more histories, but **no longer compared a migration with a rebuild. That is back**, and passes |
| A gateway of 0.5.0 that never returns | No. The old form passes | Stricter: two formats and both stores. One that came back with part of its log is expected to fail |
| A witness that lost its assignment | Its stub of a journal lacked the new flag, and it asked before the old log was booked | Yes. It fails with the flag off. It sets the flag by hand, and `test_blank_witness.py` shows that the loader does |
| A resend by own key, in `test_first_sent.py` | Yes. Its rig called a bound key free, so the third review's test of the gateway showed no bug | Yes. It has the same assertion, and passes on the source of `a1b9562` too |
| An older gateway through a restart of all others | Yes. Its stub had no disk, so no stored name could pass it | Stricter: a real core and file, and the names must expire. A narrower case is expected to fail |
| A stopped server's copy | No | Stricter: it must pass. It now waits 1.1 s, since the server gives times in seconds. Under a plain role it is still expected to fail |
| A killed loader's `-wal` file; `as_an_earlier_release_wrote_it` | No | Stricter: the old case is the first of four. The helper's default is as it was |
| A second amendment of a load that is not complete | In part. One of its two cases passed without the fix | Both fail without it now. **It no longer checked that the load was incomplete. That is back** |
| A resend past a full backlog, in `test_key_lookup.py` | It demanded a resend that can lengthen a swap's outage, but its 410 is an early one | **No: nothing showed any more that a resend gets past the backlog. That is back** for a short one, and is expected to fail with no `max_tokens` |
| A spare that is replaced, in `test_returned_hosts.py` | No | Stricter: three more histories |
| Other marks of an expected failure that went | No | Stricter: the same assertions must pass |
| `test_routing.py`, `test_expiry.py`, the list of shells | No | The first two only gained cases. The new shell, `gateway/older.py`, reads and writes a file |

**Known issues.** Every row has a test that is expected to fail, and every such test has a row. One bug had neither: a kept ring that is
dead or drained [hides the way back](../bugs/store/lost-journal-forgets-the-way-back.md) after a lost journal. It has both now.

**Promises.** Three became weaker: a client may no longer read "as slowly as it likes", a late resend through an older head
is safe only while its gateway's log survives, and a long resend gets 410 early in a swap's drain. The README listed the first two as open bugs, and now lists the third.

## A race in the tests of slow clients

The helper `is_full` accepted a window that was open, but smaller than what waited. In 9 of 560 loaded runs 2,007 bytes of window were open, and the kernel sent them
after the test's count. It now waits for a shut window. A model that did not write the change found it as strict. It also found that the failure which
led to it had [another cause, in the product](../bugs/usage/repeated-bytes-billed-after-a-reset.md).

## The loader's tests, after the intent and the reconciler

A model that wrote none of the change compared the syntax trees of all 515 tests in `tests/loader` and `tests/health` at `10161ba` with
today's. It left the 160 in the files of stores, keys, signing and recovery to other reviews. Of the other 355, apart from renamed
helpers and constants, 132 are unchanged, 117 have only moved, 52 have changed and 54 are renamed or gone. It read each difference.
The authors' lists hid no changed expectation, but could not show the unchanged tests that had lost their meaning.

| What | Verdict |
|---|---|
| With `rings_at_a_time = 2`, a swap stopped the last ring that answered while a new ring was broken | **A regression.** That change could not settle. A broken new ring now holds any change up, and the old test is back at both widths |
| Five tests that a pause undoes no amendment, all unchanged but for a helper | **They had come to show nothing.** They looked for a new generation, and an undo now keeps the old one. They compare the rings' names at every step |
| `test_a_swap_that_stops_the_only_ring_that_answers_is_undone`, unchanged | **It no longer stopped a ring,** since its deadline came first. It does again, and asserts that |
| A failed swap whose new ring had another name, or a lost host | **A bug, which no test asked about.** It counted as having disturbed nothing, so `load` gave no `restored_as`, and a `rollback` after it went two steps back. The loader now looks at the old rings' own records |
| The helper `pause` gave 3 s to recover, where some tests had had 1 s | It is 1 s for all |
| A ring stays down until an old drain has left its standby | It stays. The two old tests demanded opposite things, and a swap's device has room for one generation. The manual says so |
| An amendment is undone when an added ring fails; a failed load returns wholly; a rollback keeps trying; a late fault is an ordinary one; `--hold` waits | Each is a decision of the [design](../decisions/intent.md), and the new tests are as strict |

The swap that stopped no ring, and the bug, were found by recording, for each test, whether the loader fell back and whether it called that a disturbance.

**The exhaustive check** calls the real `reconcile`, `Room` and commands. It judges by hosts and releases that it keeps itself, but reads the
floor from the intent. It passed over a rollback whose default it did not know, and never tried `--old-hosts` or two rings at a time. It now does all three, and checks
each settling. It still has one strategy in a run, and no command that is refused or joins. With two rings at a time, `swap` passed 119,441 states of two commands and a fault,
126,716 with `dead_rings`, and 70,379 of three commands.

## The other tests, after marks, recovery and births

Four more models each reviewed changes that they had not written.

| Tests of | Verdict |
|---|---|
| Answers and models | Five had become weaker, and are back: an exact bill, 1,500 texts against the grammar, two leads and one row of mentioned tags, and `up` after the journal has dropped its load. The first and the last hid bugs |
| Gateways and keys | Two checks had gone, and are back: the released hashes of chats, and a key log that ends in zeros. A new test of how a conversation's answer is known found three bugs |
| The store, at first mostly by name | Three scenarios are back. A helper that wrote one halt entry, where the store writes two, hid a bug |
| The store again, by each body | See below |

The last review compared the syntax trees of the 561 test functions that `10161ba` had in `tests/usage`, `tests/faults`, `tests/cli` and the loader's
files on stores, keys and recovery. 285 are unchanged, 78 have changed, and 198 are renamed or gone. It read all 276 differences, the old-journal
scenarios of rollbacks and moves, and the edits that testers and reviewers made to existing tests. Most of what is gone tested a detector, a witness,
a digest or a copy of keys. It restored 20 tests whose promise still holds after `recover`.

| What had no test any more | Result |
|---|---|
| A signed memory with a number out of range | **A bug.** Its check had gone with the merging of memories. `recover` then overflowed the journal's numbers, or left no generation to give out. Such a memory is not believed |
| Late, dead or stale nodes in a recovery: routes, begun moves, the way back, unloads that the journal missed, two moves with one number (12) | They pass, in `test_recovery_with_stale_nodes.py` |
| A resend in every order of the logs, and random resends through losses of the ledger (3) | They pass, in `test_resends.py` |
| What a dead run left, through a loss of the ledger (2) | They pass |
| A fault test of a lost key had gained a short queue and two excused errors | One excuse was needless, and is gone. The old scenario is back, with its limits and no excuse |
| A deadline under slow commits had gone from two rings to one | Both are tested |

**Weaker, by the [design](../decisions/marks.md).** A key that is lost with both the store and its gateway is a new key. An accepted loss may change a period that only the lost
ledger had closed. A command that only hosts had heard is lost, but for an unload, and a begun move is called off. A recovery from a stale gateway can make a spare of a
host that an operator has since replaced. One weakening is no part of the design: a database role without `pg_read_all_stats` no longer refuses commits beside an archiver or an asynchronous replica. `status` asks for the grant.
