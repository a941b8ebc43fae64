# On separate machines

Everything else in this journal was measured on one machine, where a peer always acknowledges or
resets, a killed process keeps its page cache, and a link costs nothing. This page is the first run
without those comforts, by a model that had written none of the system.

## The machines

Rented virtual machines with 1 to 4 cores (most had 2; AMD EPYC), on a tunnelled network with an MTU
of 60,000 and round trips of 1 to 3 ms. The tunnels use the machines' own cores, about 0.6 of a core
at 112 MB/s each way. Larger requests were refused or only partly met, so 27 at once was the most
until the run of [83 rings](#83-rings).

One plain TCP connection carried 160 to 270 MB/s within either of two groups of machines (a few
senders managed about 100), and about 65 MB/s between the groups. They probably sat on two physical
hosts. Speeds vary between runs.

## Following the deployment guide

The install from a checkout, `init` with SQLite and with PostgreSQL (`sslmode=verify-full`), the
credentials by role, the nodes' command lines under the `ringserve` user, `check --hosts`, `load`
and the `curl` line worked. So did an upgrade in place from ab6c8a2 to 205565d, with all nodes
killed: the SQLite journal resumed its generation. Afterwards `usage` named that ring's three hosts
as having lost power or a disk, which they had not. The cause, found later, was the guide's `chown -R`
(see [usage.md](../decisions/usage.md)).

It was not word for word: that came [later](#the-guide-word-for-word). The machines had no systemd, so
a shell loop
ran its command line as its user, and restarted it after 1 s. They had no `rsync` or `ssh`, so the
exported folders were copied another way, and each machine wrote the stand-in from its seed. There
was no load balancer: clients chose a gateway at random.

What the guide got wrong at ab6c8a2, both since put right:

- It said that a node is named after its host, but a loader was named `loader`. With a standby, the
  logs said "loader loader is a standby, and loader leads", and `status` could not say which led.
- It left out that `init` needs the database's password too, that `.pgpass` needs mode 600, and where
  `verify-full` looks for its root certificate.

## Faults

Commit ab6c8a2, on 12 machines: 6 hosts (two rings of 6 stages, three hosts each), 2 gateways,
2 loaders, and PostgreSQL 15 with a synchronous replica. A 13th ran 50 to 170 clients of
`drill --traffic`. Cuts drop packets in silence, and a power loss drops unsynced writes.

**All five promises held** in the merged history: 15,832 requests, 14,842 whole and 378 partial
answers equal to the reference, 1,499 answered resends, 12 loads and 6,121 process lists. No node
crashed or logged a traceback.

| Fault | Longest gap in a stream | Requests that failed |
|---|---|---|
| A host paused for 20 s, with a reload | 4.5 s | none |
| A host cut off both ways, 15 s | 4.5 s | none |
| A middle host not heard, 12 s | 5.1 s | none |
| A head that hears nothing, 12 s | 5.3 s | none |
| Two neighbours cut from each other alone, 12 s | 4.3 s | none |
| A gateway cut from hosts and loaders for 20 s, with a reload | | at that gateway: 38 streams ended in `generation_retired`, 32 `no_ring` |
| Power loss on a host | 4.8 s | none |
| The leading loader cut off for 15 s, with a reload | 0.3 s | none |
| Clocks of two hosts, both loaders, a gateway and the primary set a day ahead or back, and reset, with a reload | 0.4 s | none |
| Power loss on all 12, 2 s into a reload | | 97 left hanging, 59 connections refused, 18 `no_ring` |
| Full disks on two hosts and a gateway for 42 s, with a reload | 0.2 s | none, but the reload failed by name |
| The leading loader's machine destroyed 1.5 s into a reload | 0.3 s | none; the standby led 2.8 s later |
| The primary destroyed 1.5 s into a reload, the replica promoted 11.5 s later | 0.3 s | 26 `store_unavailable`; the load completed |
| A head's machine destroyed, and replaced by an empty one 87 s later | 4.8 s | none; its ring served again within 7 s |

The last column leaves out 20 requests with a key that were refused with `generation_retired`, as a
resend is after a reload.

With SQLite (205565d, 903 requests, none failed, all promises held), the loader's machine lost power
within a second of `load --no-wait`, twice. The first time it was also cut off, so that no other node
could know of the load. Both loads served after the restart, with no further command.

How far that evidence goes:

- Each fault was struck once, and the process lists of the destroyed host's last 15 s went with it.
- Usage was checked between bounds, not exactly, since the traffic has cached prefixes and hang-ups.
  From the first power loss on, the report rightly said that it may lack rows.
- The loader's and the database's own disks were not filled.

What we learned:

- **No stage could start on a full disk**, because it first created its usage record. Running stages
  serve on, and `status` names the disk. A reload fails in 0.8 s, and the old generation stays.
- **A silent failure costs a stream 4.3 to 5.3 s**, with another ring to go to.
- **A power loss tells no client.** Those waiting on the gateways heard nothing until their own 150 s
  ran out. We first took the idle rings for a failure to recover. Clients need a read timeout.
- **Our first full disk was not full.** `cat /dev/zero` failed, but 80 KB came free afterwards, which
  was enough for a whole reload. The run in the table kept refilling, and `df` showed 0.
- **After the power loss on all machines, nothing served for about 75 s, by our own mistake:** we had never
  synced `postgresql.conf`, and it came back with zeros in it. Restarted nodes wait for a loader, and
  the loader for its store. The new generation served 6 s after the primary was back.

`tests/hosts/` keeps three of these for every run of the suite: cuts in each direction, a primary and
a leading loader that vanish together, and a full disk. It uses network namespaces on one machine.
The packets are really lost and the rows really cross TLS, but they are not separate machines. Its
first full-disk test expected the reload to succeed, which nothing had promised; it then held the
failure by name. Since agents keep spare usage records, it expects success again, with exact usage.

## Chat

The Tessaly profile with full-size rows in TLS, every answer checked and none wrong. Each line is one
run on a fresh seed, with 60 s of warm-up and a window of 60 s: shorter than the standard, so the
caches were colder (33 to 54% of prompt tokens). Up to five small clusters ran at once, on different
hosts. Commit 205565d, with BBR, the machines' default. Gaps are medians over the requests.

| Machines in the ring | Offered tokens/s | Good | Mean gap | Longest gap |
|---|---|---|---|---|
| 6 | 710, through a reload | 100% | 176 ms | 292 ms |
| 6 | 888 | 53% | 200 ms | 406 ms |
| 6 | 1,274 | 12%* | 217 ms | 595 ms |
| 6 | 1,804 | 2%* | 269 ms | 863 ms |
| 6 | 2,369 | 0%* | 343 ms | 900 ms |
| 3 | 1,306, through a reload | 100% | 176 ms | 367 ms |
| 3 | 1,479 | 100% | 159 ms | 314 ms |
| 3 | 1,575 | 97%* | 175 ms | 357 ms |
| 3 | 1,970 | 100% | 177 ms | 318 ms |
| 3 | 2,186 | 32%* | 213 ms | 536 ms |
| 3 | 2,455 | 3%* | 263 ms | 541 ms |

\* With a tail of 50 to 70 s. That was our mistake: long answers were still open, and count as misses.

**The target of 4,500 tokens/s is missed by far on these machines.** The links are the main reason.
A row is 16 KiB, so at 200 MB/s each link takes 80 µs a row, twice what a stage does. Five of them
nearly double a row's trip, and the idle gap is 137 ms instead of 101. At about three rows a token,
4,500 tokens/s would need 220 MB/s on every link, which is all that they had.

The very first run (ab6c8a2) had two links of 65 MB/s and 2,533 tokens/s offered. It delivered 155,
with gaps of 2.9 s, and took 15 s over each refusal. The head has since learnt to allow for slow
links, but that case was not run again on machines.

The links did not explain a miss at 888 tokens/s, or a gap of 600 ms in most streams at 1,274. One
guess was BBR's pauses to probe the round trip. These runs are of f55e925, with 55 s of warm-up and a
window of 30 s. Only the first had a tail long enough for a share:

| Congestion control | Machines | Offered tokens/s | Mean gap | Longest gap |
|---|---|---|---|---|
| BBR | the six of the run at 1,274 | 1,265, **100% good** | 181 ms | 317 ms |
| Reno | the same six | 1,242 | 172 ms | 316 ms |
| BBR | six others | 1,257 | 177 ms | 290 ms |
| Reno | the six of the run at 1,804 | 1,710 | 306 ms | 739 ms |

The six links that we looked at resent at most 0.12% of their segments. So the guess was wrong: BBR
and Reno do alike. Either the head's changes between the two commits or a quieter network ended the
misses, and we did not run the old commit again to tell which. The best figure on six machines is
thus 1,265 tokens/s, on 230 scored requests.

## More rings

Each ring had 12 stages on three machines of its own, so 2 of its 11 links for rows crossed
machines, as did the tokens' way back. We placed each ring within one of the two fast groups. Two
gateways and one SQLite loader served all rings; the loader and one gateway each shared a machine with stages.

| Rings | Machines with stages | Offered tokens/s | Good | Open requests at the peak | Answers checked, wrong |
|---|---|---|---|---|---|
| 1 | 3 | 1,970 | 100% | 376 | 2,754, 0 |
| 8 | 24 | 12,504 | 99.8% | 2,903 | 20,041, 0 |
| 8, with a reload and a destroyed machine | 24, then 23 | 10,564 | 50.4% | 2,396 | 13,268, 0 |

Eight rings carried 79% of eight times the one, against a target of 90%. Neither figure is a searched
maximum: eight rings had one steady run, and the one ring was on three of the faster machines. With
the 99th percentile of the mean gap at 197 ms, little room was left. The links were the limit again.
Each gateway used 0.3 of a core, and the middle hosts that we sampled had 0.5 to 0.9 of their 2 cores
idle. The ledger showed the same 11,475,653 rows for all 12 slices, with none repeated, within the
bounds of 10.3 to 13.6 million that the clients' records give.

The last line is of f55e925, with three tenants. The reload began 20 s into the window, and a ring's
middle machine was destroyed 20 s later, while both generations ran on it. No accepted stream failed,
the reload completed in 174 s, and the longest gap was 13.1 s (99th percentile 6.5 s). **But only half
of the requests were good.** Seven rings, each with two generations and a cold cache, could not carry
the load. After the window it grew further, and 3,423 requests were refused as `overloaded`. We did
not run the reload alone, so we cannot split the blame. The ledger had 3,376,851 to 3,377,311 rows a
slice for the old generation, where the clients' whole answers need 3,326,571, and 120,793 repeated
rows for both. The upper bound was too loose to mean much.

The machines for more rings were not to be had then. [83 rings](#83-rings) came later, in another layout.

## The guide, word for word

The rented machines were not to be had this time: four requests, for 13, 6, 2 and 2 machines, were
all refused. So links with 2 and 4 sockets were not measured, and everything below ran on one busy
computer. A script took the code blocks out of the pages and ran them, with real systemd 252, `ssh`,
`rsync`, HAProxy 2.6, PostgreSQL 15 and Prometheus 2.42, from Debian 12. `pip` read its wheels from
a folder, and the Debian packages were there beforehand.

| Run | Machines | Guide | Store |
|---|---|---|---|
| 1 | 8 containers, each with its own disk, network and systemd | as released, at abe6c8b | SQLite |
| 2 | 11 such containers | rewritten, at f531612 | PostgreSQL with a synchronous replica, two loaders |
| 3 | 8 virtual machines under QEMU, each with its own kernel | rewritten, at f531612 | SQLite |

Run 3 was emulated, since the guest kernel hung under nested virtualisation. The install took five
minutes there, so step 1 ran on one machine, whose disk was then copied to the others.

### What the released guide got wrong

Its four numbered steps worked at the first try. What came after them did not.

| Problem | How we knew | Now |
|---|---|---|
| It built one ring and one gateway, but its upgrade drains a host and its HAProxy names `gw2`. | `drain` refuses the last ring. We had to work out how to add four machines. | Two rings and two gateways from the start |
| Restarting a gateway failed requests. HAProxy sent them down kept connections, and the gateway refused those with `gateway_stopping`. | 31 of 4,747 requests in 8 restarts, from 64 clients that pause up to 1 s | `http-server-close`: 0 of 4,723. The gateway now also answers a last request on an open connection. |
| A gateway's machine that vanished left its clients waiting for `timeout server`, an hour. | All 12 were still waiting after 75 s. | TCP keepalive: the longest such request ended after 36 s. |
| `ProtectSystem=strict` leaves SQLite nowhere to sort. | A `GROUP BY` over 300,000 rows gave "disk I/O error" under the unit's settings. That was a made-up table, not a ledger that large. | `PrivateTmp=yes` |
| Only `ctl` had the operator's credential, and a standby got the loader's alone. With `ctl` gone, a standby would lead and nobody could command it. | By reading, when planning to lose `ctl` | The standby gets every credential, and the guide says to keep a copy. |
| `undrain` returns while the ring is still starting, so the next host's `drain` was refused. | The first rolling restart | The guide says what to wait for after each machine. |
| `PATH` and `RINGSERVE_CLUSTER` lasted for one shell, and `pip` replaced the code under a running node. | By reading | A link and a profile file; stop, install, start |
| The PostgreSQL part had no commands for the loaders. The Prometheus part named no authority for the loader's certificate, and left the scrape interval at a minute, twice the wait of the most urgent alert. | By reading, then trying | Both are complete, and were run as written. |

Our first test of the restarts was too busy to show the fault. Its 16 clients never paused, so no
connection was ever idle: the released settings failed 0 of 9,086, and the new ones 1 of 8,729. We
nearly concluded that the new ones were worse. That one request had probably been accepted but not
yet read.

### The runbook under traffic

Clients went through HAProxy and never retried: 24 of them, or 4 in run 3. Every answer was compared
with the reference, and none was wrong.

| Run | Step | Requests | Failed | Longest gap |
|---|---|---|---|---|
| 1 | Upgrade from abe6c8b to d0a142e, machine by machine, the hosts drained | 1,063 | 0 | 0.4 s |
| 1 | Then a rotation, and credentials bound to names | 307 | 0 | 0.4 s |
| 1 | The loader's state folder deleted, `recover`, and a reload | 180 | 0 | 0.4 s |
| 2 | New weights, a rollback, and a canary promoted | 236 | 0 | 0.1 s |
| 2 | A rotation | 187 | 0 | 0.1 s |
| 2 | A host destroyed, and built again from the guide | 1,041 | 0 | 2.5 s |
| 2 | The leading loader's machine destroyed, and a reload from the standby | 216 | 0 | 0.1 s |
| 2 | The primary cut off, the replica promoted 8 s later, and a reload | 342 | 0 | 0.1 s |
| 3 | A host drained, rebooted and undrained; usage stayed complete | 48 | 0 | 5.2 s |
| 3 | A rotation | 134 | 0 | 8.2 s |
| 3 | Power loss on a host, which then booted and served unaided; `usage` named it | 40 | 0 | 5.7 s |
| 3 | A gateway's machine rebooted | 40 | 0 | 4.4 s |
| 3 | `ctl` destroyed, and built again from the copy of `/etc/ringserve` and `recover` | 80 | 0 | 0.6 s |

Each step was taken once, and run 3's gaps are those of emulation on crowded cores. There
`status` also called the rings' last stages slow, which we did not look into.
With both gateways killed, `curl` saw each cut stream as an error through
HAProxy too. A loader that lost its state folder also lost its monitor token, so Prometheus raised
`RingserveNoLoader` for a healthy loader. The runbook now says so.

## The alerts

No sample rule had ever been evaluated. All their metric names existed, and `promtool` accepted them,
but three stayed silent when they were needed. Rule tests on made-up series would have missed the
last two, so `tests/monitor/test_alerts.py` runs a real Prometheus against real faults instead. It
fires all 11 with shortened waits, and none for a drained host that is switched off.

- **`RingserveCannotAnswer`** took the maximum of the gateways' health. With every gateway down there
  is no series, so the worst outage raised only a ticket. We saw that by reading.
- **`RingserveStageFailed`** began its minute again when a scrape caught the stage at another try.
  The gauge now stays up until the stage has started.
- **`RingserveCacheNearlyFull`** did not fire in 120 s of refusals for want of cache. The gauge counted
  rows that are held, but a ring also sets room aside for answers to grow. Lowering the threshold to
  0.75 was only a stopgap. The gauge now counts both, and the test has short prompts and long answers.

A gateway also counted each failed `/health` as a `no_ring` error, so a balancer's probes alone could
have raised `RingserveRefusingRequests`. It no longer does. With their real waits, these fired in
runs 1 and 2: `CannotAnswer`, `NoLoader`, `RingDown`, `StageFailed`, `StageSlow`, `NodeSilent` and
`TargetDown`.

## Chat on six machines, after running ahead

At `7d2381d`, on six machines of 2 cores. One socket carried 224 to 274 MB/s in TCP and 138 to 186 in
TLS, and four sockets 294 to 404 in TLS. A message of 2 MB took 6 to 11 ms however it was striped, and
a round trip 1.3 to 2.2 ms. `figures-of-0.4.0.md` has the runs, which reach about 1,600 tokens/s.

A link there costs about 100 µs a row, against a stage's 40, so the ring stays spread. The misses show
a weakness of that pattern. Its cars are sized so that a trip just meets the aim, and unlike a convoy
it never looks at how its streams really fare. In the two bad runs the median stream's mean gap was
200.2 and 202.6 ms, so half of them missed by a hair. Next: take the streams' waits at the head out
of the cars' allowance, and stripe each lane over several sockets.

## Chat on six machines, with sealed rows

Three groups of six machines with 8 cores each ran at once, each with one ring. The gateway, loader and
client shared the first host. Pairs of machines carried either about 200 or about 60 MB/s on one
socket, and **we chose each group so that all its links were of the fast kind**. With
[four sockets](../decisions/sealed-rows.md), a car of 88 rows crossed at 114 to 262 MB/s.

Each line is one full run on a fresh seed, and these are all the full runs that we took. No answer was
wrong: 51,560 were checked at `8d63d35`. Every failure was an `overloaded` refusal.

| Version | Run | Group | Offered tokens/s | Good | Failed |
|---|---|---|---|---|---|
| `8d63d35` | Steady | A | 1,300 | **99.8%** | 0 |
| | | A | 1,628 | 0.6% | 198 |
| | | A | 1,701 | 0.2% | 307 |
| | | B | 1,629 | 98.0% | 10 |
| | | B | 1,810 | 23.4% | 586 |
| | | B | 1,904 | 48.4% | 113 |
| | | C | 1,850 | 93.9% | 61 |
| | | C | 1,975 | **100%** | 0 |
| | | C | 2,224 | 47.5% | 26 |
| | Through a reload | A | 1,165 | 77.0% | 39 |
| | | A | 1,610 | 36.1% | 270 |
| | | B | 1,151 | **100%** | 0 |
| | | B | 1,523 | 70.6% | 597 |
| | | C | 1,817 | 62.9% | 133 |
| | | C | 1,833 | **96.7%** | 0 |
| 0.2.0 | Steady | A, alone and an hour earlier | 1,978 | 96.6% | 5 |
| | | B | 1,874 | 0% | 7 |
| | | C | 2,210 | 51.4% | 13 |
| | Through a reload | A | 1,577 | 0% | 510 |

**There is no knee that three runs confirm, and these runs do not show a gain over 0.2.0.** The best
were 1,975 steady and 1,833 through a reload, and the same machines missed at lower loads minutes
later. The machines changed more than the code did. In one window of 120 s, a machine's cores waited
between 1 and 85 s for their host, and in a traced run one link went from 55 to 780 µs a row for a while.
The full runs were not traced, so we cannot say how much of each miss is the machines' and how much the
schedule's. Our own three rings may have disturbed each other too.

Shorter runs with a trace of the head showed more:

- **0.2.0 took its own queues for slow hops.** With the ring full of cars, a late frame held up those behind
  it. The estimate of the hops swung between 17 and 77 ms, and at times ran away to 360, after which the
  aim looked out of reach and gaps stayed near 300 ms. After the [schedule's](../decisions/schedule.md) fix it mostly
  read 15 to 25 ms. It still reached 160 after stalls or past the knee, but came back.
- **A quiet ring there holds 14 or 15 cars of 90 to 115 rows**, or about 7,500 rows/s. That is about 2,250
  tokens/s of chat. Twice that needs about 220 MB/s on every link all the time, which is all they have.
- **Most misses near the knee were first tokens, while gaps had about 8 ms to spare.** Taking only 0.3 of the
  streams' slip out of the cars gave 98.9% good and no refusal at 2,258, against 97.2% and 75 refusals on
  the same seed. That is one pair of short runs, and the links were a tenth quicker in the better one.

## Chat on six machines, at 0.4.0

[The figures of 0.4.0](figures-of-0.4.0.md#separate-machines) have the nine runs. Our mistake was to take the first three
groups in the order of the machines' numbers. A matrix of all links then showed two sets of nine, mostly at 80 to
270 MB/s within a set and about 55 between them, and three machines that were slow to everyone.

We timed the links only then, so we cannot say why the chosen groups got worse. In the last steady run,
at 986 offered, delivery swung between 200 and 1,300 tokens/s about every 35 s, from a generation that had
been overloaded before. That looks like the schedule's stretch coming and going on a slow link. Next time,
log each link's cost and the stretch beside the run, and start every run on a new generation.

Stopping every process of a machine with SIGTERM at once made its agent exit with an error, since the process
that starts stages died first. The agent then does not mark its records as whole, so a reboot would look
like a power loss. The guide's `KillMode=mixed` avoids that.

## 83 rings

Commit `325516c`, on up to 131 virtual machines. Each ring had 12 stages and 6 agents on one machine of
4 cores, which makes 996 stages and 498 agents. **So no row crossed machines, and none was encrypted.**
Links between these machines are slower than the stages, and would have hidden everything else. These
runs test what rings share: routing, the gateways, the loader and the ledger.

One SQLite loader had a machine of its own, as did each gateway (2 cores, and one with 8). We went from
20 gateways to 32 after the first run, since the tunnels took about half of their machines. Fifteen
machines of 8 cores ran `bench chat --shard`, and each request chose a gateway at random. Speeds vary
between runs, and processors by up to a factor of 2 between machines.

Each line is one full run on a fresh seed, and these are all that we took. `results-of-0.4.0/rings.jsonl` has
them in order. **No request failed, and none of 2,407,188 answers was wrong.**

| Run | Gateways | Offered tokens/s | Delivered | Good | Worst 10 s | Sessions | At the run's peak |
|---|---|---|---|---|---|---|---|
| Steady | 20 | 249,277 | 237,747 | **99.8%** | 99.5% | 44,307 | 49,313 |
| Through a reload | 32 | 249,111 | 235,126 | **99.0%** | 93.6% | 45,329 | 49,681 |
| Steady | 32 | 326,890 | 308,096 | 98.2% | 96.2% | 61,524 | 71,883 |
| Steady | 32 | 352,480 | 330,789 | 96.2% | 90.8% | 67,194 | 85,939 |

Fewer tokens are delivered than offered because the load still rises in the window. After it, the first
two runs delivered about 255,000 and 260,000 a second, with over 99% good. The other two were past the knee: after
the window, the good share of a half minute fell to 82% in one and 25% in the other.

Single rings ran on machines of the same shape. The first ran alone, with its gateway and client
elsewhere. The others ran in pairs while the fleet did, each with its own gateway and client on its machine.

| One ring | Offered, and the good share |
|---|---|
| Steady, alone | 3,025: 100% |
| Steady | 3,019: 100%; 3,176: 99.9%; 4,297: 99.1%; 4,390: 99.9%; 4,537: 99.7%; 4,585: 95.7% |
| Through a reload | 3,072: 99.9%; 3,092: 99.9% |

| Target | Verdict |
|---|---|
| 250,000 tokens/s | Passed at 0.3% below it, steady and through a reload. We took no run between 249,277 and 326,890. |
| 64,000 sessions | Held with no failure, but **missed** on latency: 96.2% good, where 99% is needed. |
| 90% of linear | **Missed** at the knee. Against 83 times the best single ring, 4,537, the fleet passed at 66% and missed at 87%. At 3,000 a ring, it does about as well as one. |

### Later turns lose their cache

From the clients' records, we matched each later turn in the window with the turn before it. It missed
if it had to compute more than 64 tokens of that history again.

| Run | Later turns that missed | Second turns | Third and later | Share of all rows |
|---|---|---|---|---|
| One ring, alone | 0 of 781 | | | 0 |
| 249,277 | 4.8% | 7.0% | 0.8% | 1.9% |
| 326,890 | 9.5% | 11.9% | 5.1% | 3.8% |
| 352,480 | 11.7% | 14.2% | 6.8% | 4.4% |
| Through a reload | 26.7% | 23.6% | 32.5% | 14.3% |

The causes below come from reading `gateway/routing.py`. No change has tested them.

- **A gateway remembers only its own requests**, and the next turn meets the same one 1 time in 32. A first
  turn that spilled to a rival ring is followed by a second at its hashed home, where nothing is cached.
  Busier rings spill more, which makes them busier.
- **In a reload, a gateway guesses for only 20 s that an unknown turn began on the draining ring.** With
  many gateways nearly every turn is unknown. Later turns had 68% of their tokens cached before the switch,
  54% in the next 30 s and 38% in the 30 s after those.

That explains part of the distance from linear. The rings' machines also differed: at 326,890, a ring took
1.7 to 2.7 cores. We cannot split the blame.

### What the rings share

| | One ring | 249,277 | Through a reload | 326,890 | 352,480 |
|---|---|---|---|---|---|
| The loader's cores | 0.03 | 0.60 | 0.61 | 0.80 | 0.74 |
| The loader's resident MiB | 64 | 262 | 289 | 341 | 341 |
| The median gateway's cores | 0.09 | 0.51 | 0.44 | 0.49 | 0.51 |
| The largest gateway's resident MiB | 65 | 112 | 107 | 119 | 116 |
| `status`, the slowest, s | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 |
| `usage` in the window, s | 0.4 | 14 | 13 | 26 | 23 |

- `load` of all 83 rings took 11.8 s, of which `load_s` is 10. In the reload, the new generation's first token
  came after 13 s, and the old one had drained after 171 s.
- **Usage was always complete**, with no repeated row, and all 12 stages of each ring agreed. Each run's rows lay
  within the bounds that the clients' records give, which are 20% apart because of the streams cut off at the end.
- On the idle fleet `usage` took 0.5 s, but 6 to 8 s with `--since` over a million requests. The ledger grew to
  730 MB for 2.4 million.
- The loader is the one shared process whose load cannot be spread. It idled at 0.2 of a core.
- `status` listed no problem at 352,480, even while every ring had a wait of 1.6 to 2.8 s.
- No node logged a warning, other than the gateways' about a file limit of 20,000.
