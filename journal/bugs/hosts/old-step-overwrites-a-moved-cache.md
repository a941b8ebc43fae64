# In a live move, an old prefill step overwrote the new placement's cache

Found by a model, as tester: `ring`, `late-prefill-overwrites-moved-cache.py`.

A stage that stayed stalled just before it was given a prefill step, and the outgoing host died meanwhile. Later requests got status
200 and tokens from another request's cache, in one run another tenant's.

**Cause.** A host gave all of a placement's blocks and seats to the new head as soon as that placement's epoch closed. That was safe
while a stage ran its orders in turn. Since prefill can pause, the new placement's replays overtook the old step, which then wrote over them.

**Fix.** A step owns its blocks and seats until its stage answers. While a stage holds a step of another placement whose epoch has
closed, or which has left, heartbeats say that everything is taken. An epoch's end now also has its background step handed back.

The other changes of owner were read against the same rule:

| Change | Why it is safe |
|---|---|
| Cancelling, preemption, a finished answer | The head frees nothing until the session's rows are back |
| A rewind | Rows wait for the new epoch's probe, and a stage hands its background step back before it runs that |
| A fetch, a spill, a resize | A stage takes them in order with its steps, and hands its background step back first |
| Borrowing a prefix | The borrower starts only when the lender's rows are back |
| A mirror | It only reads, and a paused step's blocks have no seals |
| A draining head's seats | **It was not.** A woken choice, or a session with a turn, could start on a seat that the next head had. A draining head now starts nothing |

**Tests.** `test_a_step_keeps_its_blocks_from_the_new_head_until_its_stage_answers`, and
`test_an_old_head_starts_no_session_on_a_seat_that_it_has_given_away`. The simulator compares each heartbeat with the tables that the
host's stages hold.

**Cost.** The new head may get the old one's blocks one heartbeat later.
