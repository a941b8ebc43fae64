# When `batch` may blame a line

## Problem

An error in the output is final, and the input cannot be edited without beginning a new run. So a wrong error loses work, while a line
that is wrongly left open keeps its run from ever ending. These are arguments, and only the chosen rules were run.

## A model that is not served

A gateway cannot tell a misspelt model from one that is away for a moment.

| Option | Why not |
|---|---|
| An error, if no gateway listed the model at the start | A file for two models, begun while one is away, loses half of its lines with exit status 0 |
| Wait, as for any outage | 128 misspelt lines fill the window, and no later line is ever sent |
| Skip such lines, and leave them open | The run never ends, and mending the input means paying for all of it again |
| **Refuse the file before any line is sent** | Chosen. Mending it costs nothing then, and any later 404 is an outage |

The list is that of all gateways together, since one may be behind.

## Where the default model is kept

Saved answers name it, but a run can stop before it has one. The name cannot go into the id, which 0.14.0 must still parse. So the 32 random digits
became eight zeros, eight digits of the model's hash, and 16 random ones. A run of 0.14.0 lacks the zeros. It goes on with the model of its saved
answers, and a line whose key is bound to a body with no model is sent again as it was.

## A line that fails

A 500 may come from one schema, or from weights that fail for every prompt. The first idea was to count a failure only if a later line has been
answered. That never blames a file's last line, and 128 bad lines in a row leave no later one. So the command asks for one token itself,
between the second failure and the third.

## A key that can have no answer

After `generation_retired`, `resend_expired` or `idempotency_key_reused`, the line's key has had its answer, and a new key would bill it twice. That is saved as an error,
as the manual has always said. With `--generation` the same 410 says nothing of the line, so the run stops.
