# Running a cluster on one machine

Every test, benchmark and first visit goes through `ringserve up`. It has to start 250 agents and
1,000 stages within 15 s and 12 GiB, and leave nothing behind however it ends.

## Forking the nodes

The first version ran each node's `argv` as a fresh interpreter. The runs below had 250 agents, 84
rings, 1,000 stand-in stages and `load_s = 0`, on a 32-core machine that was busy with other work
(load average 18 to 66). Each row is one run unless it gives a range. Memory is summed PSS. The wall
times are noisy; memory repeated to within 2 MiB, and says more.

| Way | Serving after | Agents' start-up CPU | Agents | Spawners | Stages | In all |
|---|---|---|---|---|---|---|
| Fresh interpreters, no bytecode on disk | 18.4 s | 200 s | 3.4 GiB | 2.0 GiB | 8.8 GiB | 14.3 GiB |
| Fresh interpreters, bytecode compiled | 10.4 and 14.7 s | 128 and 141 s | 3.0 | 1.6 | 7.1 | 11.8 |
| Agents forked from `up` itself (a hack) | 9.6 s | 46 s | 2.5 | 0.5 | 4.1 | 7.2 |
| All nodes forked from a nursery (kept) | 10.5 s | 44 s | 2.5 | 0.6 | 4.5 | 7.7 |

- The first row was an accident: `PYTHONDONTWRITEBYTECODE` was set and the installer had compiled
  nothing, so every agent compiled numpy. `scripts/setup` now compiles the package.
- No import was worth trimming. numpy, asyncio, ssl and msgspec are all needed, and the profile is
  flat. So fresh interpreters met the memory target with only 2% to spare.
- The surprise was that stages gained most. They were forked already, but shared pages only among the
  six processes of their host. Now 1,500 processes share one set.
- Forking from `up` itself was dropped because reading a real model's plan can start threads in it.
  The nursery is a fresh interpreter that forks every node and exits. `up` is a subreaper, so the nodes
  become its children, and only then set their parent-death signal.
- The cost: a node's `argv` is not what first starts it. Every restart in the fault tests runs it.
- The gain belongs to one machine. A real host has one agent, and nothing to share it with.

One ring of 1,000 stages on 100 hosts served after 10.5 s, in 5.9 GiB. At idle the 84 rings took 1.6 to
2.9 cores, nearly all in the agents, which misses the aim of 2 in most runs.

A wrong guess: that a stage's 4 MiB of private pages came from allocating in half-used pools of its
parent's heap. Filling those holes before the fork, collecting first and warming the decoder each
changed nothing (3.9 MiB in all four cases).

## Ports

The usual way to pick a free port is to bind port 0, close, and pass the number on. A throw-away script
that did so gave two agents the same port on its first run. A node that is killed also has to find its
port free later, while thousands of outgoing connections draw from the same range.

So `up` keeps a socket bound to each port for its whole life, with `SO_REUSEADDR` and not listening.
The node can bind beside it, and the kernel gives the port to nobody else. Passing the listener down
was the other option, but then a dead node's port would go on accepting connections, and its `argv`
could not restart it alone.

## Resuming

`up plan.toml` on a used folder could mean "carry on" or "load this". Always loading would silently
undo every reload since. Never loading would ignore an edited plan. So `up` remembers a digest of what
it last loaded, and loads again only if that differs or nothing is live.

## Bugs, and how they were found

| Bug | Found by |
|---|---|
| `load` with a rotated-out credential waited for ever. In TLS 1.3 the dialler finishes its handshake first, so a refusal looks like a loader that has just died. Six seconds of such hang-ups now end the command. | The rotation test, which hung. |
| A mistyped `--api-keys` was remembered, so every later `up` on the folder failed. It is now checked first, and a store is remembered only once a loader has answered. | A test that ran a good `up` after bad ones. |
| `unload 77` for a number never used reported plain success. | Walking through the commands. |
| `check` crashed on a name with accents under an ASCII locale. | Running it on variants of a plan file. |
| The plan fuzzer damaged the model's path into something like a Hugging Face name, and so looked made-up names up. It now leaves that line whole. | The refusal had several lines, which failed an assertion. |
| Rotation as root would have left files that the nodes' user cannot read. | Writing the deployment guide. |

## The deployment guide

Its shell blocks, the unit's `ExecStart` and the HAProxy 2.6 settings were run by a script on one
machine, with a folder for each host and loopback addresses. Twelve streaming clients went through
HAProxy during a rotation, a loader restart and six gateway restarts: 5,301 requests, none failed. The
unit passed `systemd-analyze verify`, but has not run under systemd. The guide has not been followed
on separate machines.
