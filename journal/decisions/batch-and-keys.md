# `ringserve batch`, and what a key allows

## Problem

A bulk job lost half of its prompts to 429s, and a user's own loop could not continue after a crash without paying twice. A chat key could reach a
held generation by naming it, and no key could be limited to a model or a rate.

## Where a run is recorded

A line must be resent under the key of its first try, or it is billed twice. So a run needs a name that is on disk before any request leaves.

| Option | Why not |
|---|---|
| A name made of the input's digest | A second run of the same file would get the first one's answers, or 410 after a reload |
| A state file beside the output | Two files can disagree: one is moved, deleted or half written |
| **The start of the output's first line** | Chosen. A run that stops before any answer leaves half a line, which a crash can leave anyway |

The name has the digest of the input's text and of `--generation`, so a changed input is refused, but one that an editor has only saved with other line ends is not.
The finished lines and the `custom_id`s are in a temporary SQLite file. A set in memory would grow with the input, and a watermark would stall behind one long answer.

A 410 cannot tell a billed line from one whose gateway died between binding the key and answering, so both become error lines.

## How many requests at once

Flex work waits and is not refused, so a 429 comes only at the queue's bound, and halving on it would keep the queue full. That would lengthen every drain,
since a request with a key finishes on its generation. A rule that doubles while the rate rises would ratchet up each time that chat leaves. So the window
follows the time for a token, and settles where that is three times its best. An idle ring's token takes half as long as a full one's, so twice would not fill it.
These are arguments, and only the chosen rule was run.

## A line that fails after its keep-alive

The gateway can then only break the connection, which `batch` took for a dead gateway and retried until the run gave up. Counting breaks would have turned
sound lines into errors in an outage, since `no_ring` comes the same way. The gateway's error never arrived either: it aborted before it had flushed.
Now it sends the error without its last brace, so that no client can parse it as an answer. The transport makes a 500 of one that may be the request's own fault,
and a line's third 500 is its result. A proxy that drops an unfinished body still hides the cause, and the run then stops as before.

## Tokens a minute

A limit for each gateway is no limit in a cell of 84. Asking the loader for each request would put it on the data path. So gateways report their new
debt in the status that they send anyway, and get the sum back. A burst can overshoot by what the other gateways admit in about 2 s, and by its answers, which count when
they end. Both are paid back before the next request. Charging `max_tokens` in advance, as OpenAI does, would refuse requests that set none.

The first version knew a new request by a time of 0, and so cut a replayed stream of a tenant that was over its rate. A test caught that.

## 10,000 prompts through faults

[One run](../experiments/batch_10000.py) on the Tessaly ring, on a busy machine, took 213 s. The command was killed at 1,500 lines, a reload began at 3,000, and one of two
gateways was killed at 4,500. No line had an error, and every answer equalled the reference: 5,153 of the old weights and 4,847 of the new. The bill had
10,000 requests and exactly the output's tokens. The command held 92 to 117 MiB.

The window reached 1,024 in 25 s and settled near 1,600. The reload's waits shrank it to 128, and it needed 35 s to grow again. The command takes about 6 ms of CPU a line, probably
in the HTTP library's pool, which looks at every connection for each request. So one command can feed only two or three such rings.
