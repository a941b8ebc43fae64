# The tests and limits that changed for 0.15.0

A model that wrote none of the changes made this review. It read the changes to existing tests, the checkers, the simulator and the manual from `e0abac44`
to `7b49c5e7`, and the journal's new arguments that no fix is possible. It did not review the product's code or most new tests.
It ran the pinned seeds, `test_agent_moves.py` and `test_holders_away.py`, which pass, and the trials named below. Every other verdict comes from reading.

A limit is something that no design could avoid, or a stated size with a quick refusal. "Open bug" means that the README's known issues now list it.

| What changed | Verdict |
|---|---|
| **Tests** | |
| Two new aims moved the pinned seed 192281701950 from "failed swaps" to "other weights". | Rejected, since that changed its workload. It has its aim back. |
| The pinned seed 166946360518 was renamed for the fix of a late unload. | Rejected. It passes with that fix taken out, so it no longer shows its scene. Its name now says so, and no seed replaces it. A test in `test_holders_away.py` does fail without the fix. |
| The pinned seed 976007506580 was renamed, and its withheld fault is back. | Stricter. With the fix taken out, it loses a confirmed record. The other pinned seeds were not tried without their fixes. |
| The test of a canary's second allowance expects a 429 under another first host, and waited for the other gateway's refusal. | The old test asserted a bug. The wait weakened the case of one first host, and was rejected. That case is immediate again. |
| The test of a drain's only stream sends `Ringserve-Copy`, and is no longer expected to fail. | Accepted, since the shipped transports send it. The old scene is an open bug, whose test now runs only a head. |
| The test of Node's events behind nginx allows marks in streams with no copy. | Accepted. It is looser about lines, as the fix of hidden cuts requires, but demands that both kinds of reader see the same events and no error. |
| The test of a cut that Node sees has three more cases. | Stricter. |
| The safeguard of a draining placement whose head is gone waits for the new one to go on alone. | The old test asserted a bug: it gave the placement up in a mere pause. The new one has both cases. |
| Heads wait for cut streams beside a further load, and not in a swap. | The old test asserted a bug. |
| Five tests of the ledger first close a period as 0.14.0 did. | As strict, for ledgers that were closed that way. A new test has the new rule. |
| The test of a late log demands that its gap stays. | The old test asserted the bug that moved rows out of a complete period. |
| Three tests of usage ask where a gap ends, and that of a replaced machine accepts the gap before a later period is complete. | As strict about the gap. That a later period was complete beside an open gap was the bug. |
| The test that closes a month gives `--until`. | The old test called an unfinished day complete, which was a bug. |
| The test of forged lines turns the new check of periods off. | As strict, since the old check must still catch each lie. |
| The record has random exports and two more rules. | Stricter. |
| A damaged PostgreSQL is filled again with no operator. | Stricter. |
| `batch` leaves a retired generation's lines open, and bills one more token before it blames a line. | The first old test asserted a bug. The second is still exact. |
| Two tests of `replace` expect a queued load to move, and one of a limited key expects its own default model. | The old tests asserted bugs. Their other assertions stay. |
| The test of a rollback's shared weights was deleted from `test_staging.py`. | It asserted a bug. Two tests in `test_copies.py` have both its cases. |
| Two tests of `recover`, and the simulator's operator, agree to take back lost changes. | As strict. They answer a new question, and assert what they did. |
| `check --manifest` must give the memory too, and the tests of flex restarts, deltas, expiry and a token's calls have more cases. | Stricter. |
| Three more expected failures now pass: a cut stream's place, Node's thinking and a stop under `torch`. | Accepted. The first now ticks its gateway, and has more assertions. |
| The rigs tell a gateway which answers it gave, and a model head reports `intact`. Helpers moved, mocks and names follow the code, a forger drops a checksum, and the list of shells is longer. | As strict. No limit changed. |
| `last-release.json` describes 0.14.0. | Right. The schema that `e0abac44` gives is equal to it. Its two hashes of kept memory were not made again. |
| **Checkers and the simulator** | |
| The excuses for lost disks, for a model with no name and for an unload that only a standby knows. | All are narrower. Another ring's requests in the minute before a loss are still excused. |
| Lending and flex patience are scaled, keys change in one run of ten, and there are rules for idleness, owned blocks and periods. | Accepted as stricter. The simulator no longer runs the real values of three constants. |
| The check of periods excuses what a node does after its gap is accepted. | Rejected as a limit, since a gap that lasts to the lease's end would avoid it. It is an open bug, and the excuse stays under that name. |
| **Limits and arguments** | |
| No checksum covers a program's own code and variables. | Accepted. A check would itself be such code. |
| An unload with no copy can be late if all who heard it are out of reach. | Accepted. No disk in reach has it. |
| A copy that is left on a replaced machine is an old disk. | Accepted. It is narrower than before, and a loss takes two more disks. |
| Given-up holders, or all copies going back together, can lose records. Changes wait for most holders, etcd for all three machines, and unknown keys for a day. | Accepted. In each, the sound case and the harmful one look the same. |
| Only `status` and `unload` work while any store is full. | Rejected, since that widened a limit of PostgreSQL. It now names PostgreSQL. |
| After every copy is lost, an export can change and a late log can be billed again. | Accepted. Any remedy is one more copy. |
| A log that is over 35 days late is not billed. | Accepted. It is a stated size, and a gap shows. |
| A half-overwritten folder with no manifest can load. | Accepted. A deliberate edit leaves the same bytes. |
| A load waits for the lease of a gateway that was lost with its ring, and a swap waits for old answers. | Accepted. A cut looks like a loss, and one device cannot hold both generations. |
| A repeated call that does not state its age is new to a restarted loader. | Accepted. That loader may never have seen the first try. |
| A plan's rings, dots and brackets, calls over all tokens, one flex request's memory, and loads on a full disk are bounded. | Accepted. Each is a stated size with a quick refusal. |
| A request that crashes a stage three times, waiting work of a revoked key, and some resends to a canary at 0% are refused. | Accepted as explicit refusals. |
| No period is complete past an open gap, `serving` waits for a silent gateway, and a loader must reach two members of etcd. | Accepted as the recorded costs of waiting in place of a wrong result. |
| Another gateway's requests under another first host count a moment late. | Accepted. It is what remains of a wider limit. |
| `/metrics` has only 1,000 tenants. | Rejected while it was silent. Accepted now that the page says how many it omits. |
| A schema bars some spellings. | Accepted only for spellings of unbounded length. Short exponents are an open bug. |
| Later thinking comes back as content, and an intricate schema ends in `model_error`. | Rejected, since the argument names a fix for each. They are open bugs. |
| An agent loses its last 2 s of rows with its shared memory. | Rejected, since 0.10.0 kept them. It is an open bug. |
| A rollback waits for an earlier generation's drain. | Rejected. It had no argument, and a swap is promised. It is an open bug. |
| A stream can get its 200 and then `overloaded`. | Rejected, since refusing earlier would avoid it. It is an open bug. |
| Streams slow down beside another first host, even on an idle ring. | Rejected, since 0.14.0 did not do that. It is an open bug. |
| A file changes under the same validator, clones share an address, a spare copy hides a head, a standby is slow, or only a standby loader has a folder. | Rejected. None was shown to be unavoidable. They are open bugs. |
| An official client misses a cut within a write, or a crash and a damaged rollback journal leave a wrong cache. | Rejected. Only the journal named them. They are open bugs. |
| Stolen credentials and `release` tokens can do more than their roles need. | These older limits were bugs, and are now open bugs. |

## What the first reading left out

Another model, which wrote none of these either, read them at `47f41815`. Its verdicts come from reading, unless a row says otherwise.

| What changed | Verdict |
|---|---|
| **Tests and checkers** | |
| `4cc44ba9`: the test of a cut that Node sees has new parameters. | Stricter. Its three old cases keep their routes. |
| `4cc44ba9`: the test of Node's events demands the usual lines only of a stream with a copy. | Rejected in part. Any extra line would have passed in a marked stream. Such a stream must now have only the usual lines once its marks are taken out. |
| `9551e653`: a lost disk excuses only the requests that had begun, and that no complete report had collected. | Stricter. The one new allowance is for clock skew, which is zero unless several machines' records are merged. |
| `9551e653`: the record's excuses for lost rows and for a model with no name count the hosts that were seen. | Stricter, and the same as before if no host was seen. The second excuse is still wider than needed since `33e88e40`, in which gateways log the name. A test in `test_models.py` demands the name in that scene. |
| `33e88e40`: a random export gives `--by` last. | As strict. The judge finds the report of all usage by its first words, and could have taken a random period for it. |
| `eeb5d743`: `room_for` collects garbage, and a room of no files is a limit of zero. | The limit is as strict. The collection came after the test of leaks had counted descriptors, so it could hide a leak. That test now collects first. |
| **Limits** | |
| A host sees its rings' prompts, and could corrupt their answers. | Accepted. It computes them. This is the rest of a wider sentence of 0.14.0. |
| A VM that is frozen with its clock keeps its lease. | Accepted, and as in 0.14.0. Nothing in it can tell that time has passed, and it must serve with no loader. |
| A schema allows no spelling of unbounded length. | Accepted, and narrower than in 0.14.0. [A mask that allows them all](../decisions/what-a-text-cannot-show.md) cannot make an answer end. |
| No checksum covers a value while it is being computed. | Accepted, and as in 0.14.0. A second computation would repeat a lasting fault. |
| While the store is down or PostgreSQL is full, only `status` and `unload` work. | Accepted. Not even those worked in 0.14.0, and every other change must be journaled first. Commands that only read could use an old copy, but no promise asks for that. |
| An `unload` with no copy can be undone or delayed if all who heard it are out of reach. | Accepted, though 0.14.0 said "fail". To the next leader, a cut-off witness and a destroyed one look the same. |
| A node that loses power or its disk leaves a gap in usage. | Accepted as the frozen promise's own limit, which was wider in 0.14.0. Only a lost disk is unavoidable. [Syncing each batch](../bugs/usage/storage-dropped-writes-in-silence.md) would cover lost power, but a stalled disk would then stop answers. |
| No new copies of a rollback's weights are made past 14 MiB of tensor lists. | Rejected. The load is not refused, a warning is no fix, and the lists could be sent in pages. It is an open bug, with a test that was seen to fail. |

## The changes from `47f41815` to `b710c023`

That second model read every change to an existing test, checker or limit in this span, but for [its own](unsteady-tests-changed-for-0.15.0.md). It ran only the test of stalled hosts.
Each rejection went to its author. This table does not say what became of them.

| What changed | Verdict |
|---|---|
| **Tests and checkers** | |
| The test of an answer that shows the thinking tags no longer demands its text if thinking is hidden. | Rejected. That answer now loses text that 0.14.0 kept, and no test shows it. The old assertion must stay, as an expected failure. |
| The test of a cut behind two nginx has a case with no gzip, and one with an inner nginx on 1.1. | Rejected in part. Neither is the old scene, which had the client's own headers and HTTP/1.0 throughout. |
| Three tests of manifests demand that nothing is read only of an amendment, or where ETags are hashes. | Accepted, though weaker. The old demand let changed weights pass, and the read is that fix's recorded cost. |
| The stall in the test of the schedule's recovery names the decode lane. | As strict. The old test's own check needed the stall to fall there. No test has this load with a stall in prefill. |
| The new test of stalled hosts allows a gap of 0.21 s, after 0.2. | Accepted only as a test of the number of microbatches, whose wrong value gives 0.23. The gap is now 0.2003 s, just over the plan's target. |
| The tests of another head's prefill end it by its step, and measure the streams' gap. | Accepted. The old expected failure wanted the flag cleared for a prompt that had never run. |
| The test of turns in a drain asks for 100 tokens, after 200. | Accepted. A longer turn now moves by design, which has new tests. With a further load it is stricter. |
| The expected failure of a slow standby is replaced by tests of the loader and of real helpers. | As strict, since the loader now decides. |
| Three tests of usage expect the gap that follows an accepted one, and the record's judge allows it for a lost node. | As strict. They are exact, and that gap excuses nothing. |
| The simulator no longer excuses the work of a node that was written off, and must reach one more state. | Stricter. |
| Other expected failures now pass, some in another file. | Accepted. Each keeps its scene or has more cases, except that the clone now has another machine. Its old scene is still expected to fail. |
| A cache has a fourth file, `stops` is a tuple, `Copy` has `add`, the model ring announces steps, and imports moved. | As strict. |
| The benchmark's client leaves a silent gateway after 3 s, and `cell` has 96 quick layers by default. | Accepted. The first follows the shipped transport, and the test of `cell` keeps its old costs. Neither figure can be compared with 0.14.0's as a gain of the servers. |
| **Limits, arguments and known issues** | |
| A stream with no copy is decoded again if its head is lost, where it said its ring. | Narrower. |
| No fix can show JavaScript's clients a cut within a write. | Accepted, for Node 20.20, which was tried. Every prefix of an event ends in an unfinished line, and no coding's end is checked. |
| A Python client can still miss such a cut. | Rejected as a limit, and the known issue omits two cases: a proxy that passes for none, and a client that accepts no gzip. Always sending gzip would close the first. |
| No rule can tell a later block of thinking from a mention of the tags. | Accepted. The tokens are the same. |
| 0.14.0 and 0.15.0 refuse each other's resumed streams if thinking is hidden. | Rejected. The two must run together, and the filter could wait for the upgrade's last step. |
| An exact clone of a gateway cannot be told from a reboot. | Rejected as a limit. A lease that is tied to a boot would cost only a wait. It stays an open bug. |
| The known issue of a rollback beside a drain was deleted. | Rejected. The rejected weights still take new requests if the earlier drain is expected to end first. With no `max_tokens` that is a guess. |

## The last changes, to `08d6af4f`

Another model read these, and ran nothing.

| Change | Verdict |
|---|---|
| The answers to the six objections above. | All are met. A Python client that accepts no gzip has no test. |
| The test of leaked descriptors counts in a new process. | Stricter. |
| The test of a rollback beside a shorter drain lost its check that the rollback finishes. | Rejected, and restored. |
| A ring that has just emptied takes no long turn. | Incomplete. A gateway that never saw the ring at work in its drain can still give it one. |
| The figures of the two runs of 84 rings. | Five statements were wrong or lacked a condition, and were corrected. |

## The changes from `668cb575` to `f8b0f513`

Another model, which wrote none of them, read each change to an existing test, a checker, the simulator, the manual and the README. It read little of the product's code, and few of the new tests.
It ran every expected failure, the tests that it changed or added, and one seed of the simulator. It ran no record and no tester's script. Every other verdict comes from reading.
No other reader has checked its own changes, which are named below.

| What changed | Verdict |
|---|---|
| **Tests** | |
| In the test of a tenant's limits in a drain, the overload comes from another tenant. | Rejected, since that changed its workload. The old scene is back beside the new one, and demands one flex session. Its old two came on top of a full limit. |
| The test of a clone behind the same address gives each machine its own boot. | Its case of a reboot asserted the bug. Rejected in part, since the clone then differed in two ways. It again differs only by its machine. |
| The test of reading etcd's log first stops other writers. | As strict. It has the same commits and assertions, and compared two moments that another writer could separate. |
| Stored clusters run at a chosen age, and no resend may get a second answer. | Stricter, with two more ages. Their gateways sweep no old memos, which those tests never checked. |
| A torn copy of a record gives 5 rows, and lost memory all 8. The killed agent's test waits up to 60 s for its copy. | Accepted. They are exact, and demand more. The known issue names a copy that misses the real 2 ms. |
| Details may stay set aside past 35 days. | Weaker, and accepted. The old demand was the cause of an unbilled log, and both new bounds are tested. |
| The test of a budget that cuts a character is expected to fail again, and its helper's test is gone. | Accepted. The fix was undone for a worse bug, and the demand is the same. |
| A direct stream to a Python client has gzip. | The old assertions were the bug's cause. A relay that parts a coding from its bytes now fails, which is loud, and in the changelog. |
| Other expected failures now pass, and five are replaced by narrower ones. | Accepted. Each old scene is in a passing test. That of a starved host now gives rates in place of a time, and a standby loader is asked in the second round. |
| Short leases shorten their step in every module. A pinned test is renamed, and mocks and arguments follow the code. | As strict. |
| **Checkers and the simulator** | |
| Excuses for unloads with no copy, other rings' disks and refused amendments, and none for a model with no name. | All are narrower. The short run of the record leaves out only the new rule about sound hosts. |
| The lone loader's consent and the copies of records follow the product. | As strict. The simulator runs neither a gateway's copy of its streams nor its boot, so only other tests cover those fixes. |
| A blank loader's unload is excused for every host that has had one of its stages. | Wider, and accepted. It is the stated limit, under the same conditions. |
| Seed 154178563796 loses a confirmed record, and has no test. | It was run, and fails so. Its author's account, which was not traced, is a limit that 0.14.0 states. Accepted with doubt, since a wait might narrow it and was not tried. |
| A crash that repeats on the same rows clears a ring's short stops. | Rejected at first, since a tester, a model, showed that a bad host kept its place. Accepted as `f8b0f513` narrowed it. The old test's demand stays as an expected failure, and a known issue names both remainders. |
| `074a7d48`: the judge knows the gap that follows an accepted one. | Confirmed as strict. It is allowed only for a node that was lost, and excuses no bill. |
| **Limits and arguments** | |
| A copy of a running VM's memory counts as the same gateway. | Accepted. It sends the same bytes, and a gateway's word is promised to suffice. |
| So does a copy of its disk, if the record of its start is lost. | Rejected. After `recover`, a load could wait for every host or for a day. It is an open bug, whose test passes once the log has that record. |
| 0.14.0 refuses to resume some streams of 0.15.0. | Rejected as a mere cost. No request is to fail in an upgrade, and the layout could wait for its last step. It is an open bug. |
| After a promotion is taken back, most requests can get 503. | Rejected as a limit. A warning is no fix, and the argument is a choice of design. It is an open bug. |
| A gateway tries 32 placements to know a resumed stream. | Rejected as a limit, since it refuses nothing and counts the stream again. It is an open bug, and far smaller than the one that it replaced. |
| One flex session of a tenant goes on in a drain, beyond its limit. | Accepted. Otherwise the drain cuts it or never ends, or flex work refuses another request. Each of those breaks a promise too. |
| A resumed stream may exceed a lowered limit, or a gateway's backlog. | Accepted, since it is promised its place. Only connections and memory bound the repeats of one event id, and no test floods with them. |
| A period can list a request by its hash. 0.14.0's `batch` refuses some outputs. Capacity is for random arrivals. | Accepted. The first is final before the id is known, the second is loud, and the third defines a figure. |
| [No reader can hide all later thinking and keep all text.](../bugs/models/later-thinking-was-not-hidden.md#why-no-reader-can-be-right) | Accepted. Two models give the same ids with two meanings, which holds even if trained models seldom do. Its known issue rightly stays. |
| No mask suits both spellings of a number, and no coding shows every hidden cut. | Accepted as failed attempts, and not as proofs. Rewinding would fix the first, and stacked codings most of the second. Both stay open bugs. |
| [A member whose etcd keeps failing counts as a lost disk.](../bugs/store/damaged-member-keeps-etcd-down.md) | Accepted. With both others sound, one of them has each commit. "Two bad disks" was too narrow, since a taken port counts as the first, and was corrected. |
| A host sees its rings' prompts. | Confirmed. It computes them, and the frozen promises trust nodes. |
| No checksum covers a value in mid-computation, or a program's variables. | Confirmed as the frozen promise's own limit. Computing twice would catch passing faults, but not lasting ones, nor one in the comparison. |
| A loss of power leaves a gap in usage. | Confirmed only as the frozen promise's own limit. It is avoidable by syncing each batch, at the cost of the promise that a stalled disk stops no stream. |
| **Known issues** | |
| Each named test exists and fails as expected. | True. Two rows have no test, and say why. Two expected failures were not named, and now are. The row of a late log lacked `--keep`. |
| Testers' latest finds. | At `f8b0f513`, two had neither a fix nor a row: a flood that sheds tenants just within their shares, and keys that are lost when a later holder returns after `forget`. |
| The tables. | Accepted with two doubts. A budget's half character is not in the first table, since the text is still the reference's. Nor is a rollback's missing copy, since a warning comes first and the source can be kept. |
