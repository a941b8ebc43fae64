# The replicated store: commands within 30 s of any one fault

## Problem

The guide asked for "PostgreSQL with a synchronous replica", and left promotion to the operator. Nothing was
shipped, so nothing was tested, and the loader had grown guesses about every set-up that it might meet. The aim:
kill, pause, cut off or wipe any one member or machine, lose nothing, and take commands again within 30 s.

## Decision

Three PostgreSQL servers with quorum commit, failed over by Patroni 4.1 on etcd 3.4. `ringserve store write` fills in
the files of `replicated/`, and the deployment guide, `up --replicated` and the tests all use its output.

- **Certificates and no passwords.** The loaders' certificate is its own authority, so it opens neither etcd nor Patroni.
- **Members differ by address, not by port.** On one machine they draw a `127.x.y` of their own. So the files are
  production's, and no port has to be the same at the next start, which etcd would insist on.
- **Under root the members run as `nobody`, with the right to read any file.** PostgreSQL refuses root, and Python or the
  cluster's folder often lies under `/root`. A user namespace would only have hidden root from PostgreSQL.

## Where the time goes

Patroni raises a `ttl` under 20 s to 20. We did not patch that limit, or revoke the lock early from outside: its
timers are what makes the old primary stop before the new one starts. So the work was on what comes after.

Seconds from the fault until `load` was saved. Each figure is one run, with three clusters under load on four cores.
"Machine" is the primary, the leader of etcd and the leading loader together.

| Settings | Primary: kill, pause, cut | Machine: kill, pause, cut | Only the server paused |
|---|---|---|---|
| 1. `failsafe_mode`, and etcd's elections of 1 s | 21.8, 25.9, 26.7 | 26.4, 27.5, 26.4 | 28.6 |
| 2. No `failsafe_mode`, and elections of 0.5 s | 24.1, 25.4, 27.6 | 25.7, 25.2, 25.8 | 28.5 |
| 3. And all servers dialled at once, and a claim 1 s after an outage | 21.9, 23.7, 24.8 | 22.9, 25.8, 25.1 | 25.3 |
| 3 again, with four clusters on the four cores | 21.8, 23.8, 25.2 | 23.9, 26.6, 26.0 | 25.6 |

The changes in a row were not timed apart, but the log of the 28.5 s shows each part:

| Until | What |
|---|---|
| 21.3 s | The lock runs out. An election in etcd renews it first, if etcd's leader died too. |
| 23.3 s | The replicas ask the old primary's Patroni, and wait 2 s. |
| 23.9 s | One is promoted, and the other follows. This is Patroni's floor. |
| 25.4 s | The loader finishes waiting for the silent server, which came first in libpq's turn. Now 0.25 s. |
| 28.0 s | It waits 2.5 s for a beat from a leader that the outage had ended. Now 1 s. |

The other faults, with the settings of row 3:

| Fault | Seconds |
|---|---|
| The primary, or its machine, is back at once with an empty or old disk | 4.6 to 8.7 |
| Only its server is killed | 8.1 |
| Only its Patroni is killed, or paused | 23.7, 23.6 |
| Any fault of the leading loader | 2.9 to 6.2 |
| Any fault of a replica, an etcd member or a standby loader | 0.4 to 1.2 |
| All six members are killed and started again | 10.1, and with four clusters 15.0 |

**Wrong guesses.** We took the 2 s of asking for a cost of `failsafe_mode`, but it also comes without. We first dialled
the server that had failed last, last. That spares later connections, but not the one that is waiting for the promotion.
The loader's 15 s before it gives up a call looked too long, and does not matter: no primary exists by then.

## What the stock programs do not repair

| Fault | Without | The rule |
|---|---|---|
| The primary is back on an old disk while its lock lasts | Patroni made it the primary again. No replica could follow, so no commit returned. | `primary_start_timeout: 0` |
| An etcd member is wiped | It exits: "already been bootstrapped". | A member that the others do not need always joins as a new one. No test for an old disk is needed. |
| A replica's disk is older than the log that the primary has, or holds half a copy | The old one retried for 120 s, until the test gave up. Three failovers were enough: a file of the timelines' history was gone. | After 30 s with no progress it copies the primary, if both others have every commit. |
| Patroni hangs and its server runs on | Loaders stayed on the deposed primary: 42 to 44 s, with the member ended after 40. Commits could also be confirmed in the moment before the second replica turns away, though three runs lost none. | The member ends after 12 s of silence, in place of a watchdog that resets the machine. |

A primary that wakes from a pause just as another is promoted has the same moment. The nodes' marks would then halt the store.

## Checks that went

The loader used to parse `synchronous_standby_names` and know archivers by their default names, because a plain role sees
nothing else. The shipped role has `pg_read_all_stats`, so one query says whether a stream confirms commits and whether it replays
them. For a role without it, the marks show a loss afterwards. `status` now also says when a replica is missing.

## Passwords

libpq ends a password at the first `@`, and gives it up at a `/`. The rest becomes a host, a port or a database, which its errors
quote. Hiding the password in messages cannot work, since nobody knows where it ends. So such a URL is refused before it is dialled,
and an error of parsing is never shown. `up` hands the URL to its loaders in a file.

## A hung server made its member exit

The test that pauses only the primary's server failed now and then with "postgres-db2 has ended". Patroni's loop
waits for ever on a paused server. After `ttl` its `/liveness` gives 503, and 12 s later the watchdog ended the whole
member, as it would for a hung Patroni. Holding the pause showed the race: the test's fault ended after 31.2 s, and
the member after 33.2 s. systemd would have started it again, but `up` does not.

| Option | Why not |
|---|---|
| Have the test start the member again | The member was not at fault, so the test is right |
| Take a 503 for an answer | A server that hangs for good would then never be started again |
| Kill the server first, and end the member only if Patroni stays silent for 12 s more | Chosen. The server dies as early as before, which is all that safety needs |
