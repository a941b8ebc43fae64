# The agent as supervisors, memberships, pipelines and device slots

**The problem.** One class was supervisor, lease holder, epoch keeper and forwarder of a ring. So a
new ring id reloaded every stage, and a reset link counted as a dead stage. A stage's state was the
product of five fields, assigned from four files. A batch's header was also its buffer's handle, with
a flag that the event loop wrote while a sender's thread read it. Buffers were freed by reference
counts that were spread over the core and two threads. The simulator ran a copy of the stage's loop.

## What was chosen

Each class now holds what ends at one time: the agent, a ring of one generation, a placement, an
epoch. `docs/internals/architecture.md` has the table.

| Question | Options | Choice, and why |
|---|---|---|
| A stage's state | A table for the process and another for its steps; one table | One, with 11 states. Running ahead makes the two depend on each other: a stage can be held while its next step is already queued |
| A buffer that is handed on while its stage still writes | Reference counts; never hand on early; one owner, and a free that waits for the writer | The last. Only the newest writer matters, since a stage that has started has seen the flag before. Never handing on early costs 30% (`running-ahead.md`) |
| Telling a sender that rows will never come | A field of the shared header; a third value of the flag's word | The word. No thread reads an object that the loop writes |
| The stage's loop without I/O | A state machine of events; a generator of requests; `async def` over an interface | `async def`. It reads top to bottom and is typed. A real stage's calls block, so one `send(None)` drives it, with no event loop |
| Shared memory | For each run of stages on a host; for each ring | For each ring. A move changes the runs, and stages cannot map again |
| What a heartbeat says was lost | One fingerprint; two | Two: batches and caches |

## A rival head

With one fingerprint, a second incarnation of a head cost the first its cache by closing its epoch.
Now that a cache outlives epochs, a rival could open a lower epoch between the first head's heartbeat
and its probe, write to the blocks, and go unseen. So an agent counts a lost cache when a head that it
has seen before comes back after another. Counting every change of head would also be safe, but would
cost each restarted head a second round of probes.

## What it costs

One batch through two stages of a middle host takes 48 µs in the core, on a busy machine. That is
0.5 µs a row at 100 rows, against more than 60 µs a row for an agent's copies in `saturate`, so the
core was not tuned further. The step loop and the order of steps are unchanged.

## Wrong guesses

- The first version had one pipeline for a ring, with a membership that came and went. Every method
  had to ask whether there was one. Two placements at once (`live-moves.md`) forced a pipeline for
  each, which also removed those questions.
- The lock on a device slot left out the host's name, since a stage had only ever had one host. The
  first live move on one machine failed on it. The simulator has no such lock, and could not show it.
- The code did not shrink. Plain statements, the table, the invariants and moves outweigh what went.
