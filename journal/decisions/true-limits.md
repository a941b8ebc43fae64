# Which known issues are limits

A limit needs a reason from physics or trust. For each of these, the simplest rule that might remove it was looked for first.

| What happens | The rule that was considered | Why it fails |
|---|---|---|
| A gateway and ring that are cut off serve unloaded weights | Stop after some time with no loader | They see just the same when the loaders are down, and serving must outlast that. |
| A restarted node waits for a loader | Serve from the stored assignment | The disk may be an old copy, which would revive retired weights. |
| Two processes when a machine's name is taken | Refuse the name until the old one confirms | A dead machine never confirms. |
| A fault in mid-step changes an answer | Compute each step twice | It halves the capacity, and the comparison runs on the same hardware. |
| Dropped writes and an emptied `/dev/shm` leave no gap | Call every kill a gap | What is left equals an idle stage's record, so every crash would need an operator. |
| Sent tokens are billed | Bill what TCP acknowledged | That is the peer's kernel or a proxy, and not the client, and a killed gateway reads no count. |
| A very slow reader is cut | Wait longer | TCP opens its window only when much of the buffer is free, so any finite wait has the same limit. |
| A paused gateway tells no client | A watchdog process | It shares the machine's power and network. |
| A stolen credential can lie | Have heads check API keys | The keys would then be on every host. |
| A full btrfs with a snapshot kills a stage | Write records with `pwrite` | That would work, at a system call for each session in each step. It was not measured. |

The last is the weakest, since it is a trade and no impossibility. In the test the stage was back in 11 ms with its memory, all 20 requests
completed, and the bill was exact.
