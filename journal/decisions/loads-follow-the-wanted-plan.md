# A load of weights alone follows the wanted plan

**The problem.** A trainer and an operator change one model at once. The trainer means "these weights", but sent a whole plan, copied
minutes earlier. So it [undid the operator's changes](../bugs/loads/checkpoint-undoes-a-change-of-plan.md). No timing was needed to choose
between the options, since each either keeps the change or does not.

| Option | Outcome |
|---|---|
| Copy the plan after reading the weights | Leaves the whole time in the queue as a window, and a pin needs the settings first |
| Send only the pin | 0.14.0 requires a plan in the request and in the journal |
| Refuse the checkpoint if the plan has changed | Safe, but every `replace` would fail a training job |
| Send the copy with a flag, and join at the save and at the start | **Chosen.** An older loader ignores the flag |

**Which plan.** The last that was asked for: a queued one, or else the wanted one. The plan that last settled would undo a load under way.
If the wanted plan then fails, a queued checkpoint starts on the one that came back.

**Moves.** The first design applied a move under way to the joined plan. A move can still be called off, and the checkpoint would
then have run on a host of which the operator had been told "did not move". So it waits for the move.

**A wrong guess.** I expected to start a queued load from its placed plan, so that `replace` need only edit that. But a standby that stood
in at the save may have been lost by the start, and only the written plan says what to do then. So `replace` edits both.
