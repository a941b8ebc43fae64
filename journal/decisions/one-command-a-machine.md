# One command for each machine

## The problem

A model that tried 0.7.0 as a platform team counted about 100 manual steps for eight machines: 56 to install, 6 for
credentials, 29 to start, 6 to load and 4 for the balancer. The unit and the settings of HAProxy and Prometheus were
copied out of Markdown, and there was no dashboard.

## The options

Only the last was built. The others were judged on paper.

| Option | Why, or why not |
|---|---|
| An Ansible role or a Helm chart | Each needs another tool, which the tests would have to run. A container must also outlive its agent's restart |
| `ringserve join TOKEN` | It needs ringserve on the machine first, which was 56 of the steps, and a port that hands out credentials |
| A folder for each machine | It takes a copy and then a command, and leaves keys in a home folder |
| **One shell script for each machine, with the wheel and its files inside** | `ssh root@HOST sh < HOST.sh` is the whole job, and any fleet tool can run a script |

Eight machines now take one `deploy write`, eight installers and one `deploy init`, after the wheel is built. Each
script is about 2.7 MB, so 1,000 machines would take 2.7 GB in the cluster folder.

## The rules, and why

- **No installer makes the journal.** An empty disk looks the same in a new cluster and after a loss. A flag on the first
  installer was considered, but a loader that shares a machine with a store member would then wait for machines that come later.
- **An installer replaces only what it wrote.** That one rule protects keys that were edited on a gateway, and a cluster
  that was installed by hand.
- **Each release has its own virtual environment.** Nodes import modules late, and a failed `pip` must not harm them.
- **A named credential is issued once for each authority.** `credentials export` makes a new key each time, which would have
  made every run a change.
- **An installer returns only once its service has listened for 4 s.** HAProxy needs two checks to take a gateway back, and a
  loop over the machines must not stop the second gateway before then.
- **HAProxy sends `X-Forwarded-For`.** The old block did not. With the balancer and a gateway on loopback, a client could have passed for a local reader of `/metrics`.

## What was tried by hand

Each machine was systemd 252 as process 1 of its own namespaces, on an overlay of Debian 12. They shared one private
loopback network and two cores. apt and pip read local copies of the packages. Each case ran once.

| Case | Result |
|---|---|
| Six bare machines at once, from a wheel | 39 s. Chat was then answered through HAProxy on port 443 |
| Under six clients: a second run, three rounds of rotation, a new release folder on every machine in turn, a reload of HAProxy, and a killed agent | 294 of 294 streams were whole. The watched stage kept its process throughout. The second run and the rotation restarted nothing |
| An option with quotes, `%h`, `$HOME`, a backslash and `;` | It reached the gateway unchanged |
| An option that stops a gateway from starting | The installer failed after 60 s with the gateway's own message. The corrected one mended it |
| Another machine's installer, a script that was cut short, and a failing apt | Each stopped with an error |
| A removed gateway; `systemctl stop` of an agent; a host's reboot | No process was left by the first two. The host's stage came back |
| The only loader's disk lost | The printed `recover` command worked. A mistaken `deploy init` led to `halted`, as it should |
| Three store members with loaders, installed in turn; a new release folder; a blackout | `deploy init` took 1.3 s. The model answered after each, over TLS to the gateway |
| A cluster folder and journal from 0.7.0, with the old template unit enabled | Refused until `/etc/ringserve` was moved, and then taken over |

**Not tried:** Grafana itself, since no build of it was to be had here. The dashboard has never been imported or seen,
though a test gets data for each of its queries from a real Prometheus. Nor were ssh, separate machines, host names
in place of addresses, Ubuntu, `url_file`, `requirements`, `extras`, or apt's install of PostgreSQL, which the image already had.

## What went wrong

- A sound install printed "error: systemctl preset failed" for each masked server. The first fix redirected a whole shell function, and
  lost apt's message when apt did fail. Each command's output is now held, and shown on failure.
- The tests' wait for Prometheus expected "Listening on" before "ready to receive". On one shared core the order was reversed, and two runs of
  six hung there. The alert tests had always used that wait.
