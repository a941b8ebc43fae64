# How long a request waits

The problem: one timer, `stall_s` since the last token, stood for every kind of silence. It failed a
prompt that took 75 s of steady work to read, and any stream on a model that takes over a minute to
load. Raising it would make every real hang that much longer.

| Option | Verdict |
|---|---|
| Scale the limit by the prompt's length and the ring's rate | A guess, and wrong behind a queue of replays |
| Wait while the ring completes any rows | A session that its head has lost would wait for ever |
| **The head names the sessions that it is working towards** | One small message a second, and only for silent sessions |

While a ring is down its head may be gone too, so the loader also says which rings are recovering.
That wait has a fixed limit, the time that a load is given, because a stage that crashes at every
start is always recovering. It lapses 10 s after the last such word, which leaves the replay time to
show progress of its own.

Long waits need comments in the stream, since proxies commonly cut a connection after 60 s of silence.

## A reset of the gateway's link

| Option | Verdict |
|---|---|
| Keep the sessions running, and resend the tokens that were missed | Not built. The head would buffer text and need acknowledgements, and would compute for a gateway that has died |
| **End the sessions, and replay them from the prefix cache** | No new message. At most a block is computed again for each |

The gateway had sent such requests to other rings at once, where nothing is cached. It now dials again
without a pause and holds them for up to a second. A dial that fails ends the hold, so a dead head
delays failover only by one refused connection.

At 3,000 tokens/s on shaped hosts, one run each, the p99 longest gap was 2.2 s at first, though every
stream had caught up within 0.9 s. We blamed the timetable, and a cap on its wait changed nothing. The
head had counted streams that were catching up as replays, and so gave the few reopened prompts the large
steps that suit a whole ring's replay. All streams queued behind those. Without that it is 0.8 s, with
none refused.
