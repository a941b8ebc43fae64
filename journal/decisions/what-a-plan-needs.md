# What a plan needs, and what limits it now

`check --hosts` passed a back end that needed 139 GiB on a host with 120. It compared a device's need with the host's memory,
and ignored a container's limit.

## The choice

Devices and host memory are counted apart, the host's is capped by its cgroup, and a shortfall fails the command. Caches
count as full. A need is compared with what is free, unless a running generation would give way: then with all there is.
No other design was built, so there are no numbers for one.

| Tessaly with a standby | `check` | Counted in a benchmark |
|---|---|---|
| The fullest device | 72.4 GB | 72.4 GB |
| The standby's host, at `mirror_rows = 600000` | 514 GB | 365 GB, since the mirror was not full |

That first default for the mirror did not fit a host of 512 GB, so it is 590,000. Predictions of goodput leave out the
mirror's traffic and CPU time. On 8 shared cores they are too hopeful for a ring with a standby.

## How soon trouble is named

`python -m tests.monitor.symptoms FOLDER --as-the-manual-says`, once, at `eb3f795`. It has shaped hosts, Chromium and
Prometheus, and tighter limits than the defaults, so that a small load causes each state.

| State | The page, s | The page, `status` and the alert, s |
|---|---|---|
| Latency aims are missed | 1.4 | 11.8 |
| A link has 15 MB/s | 4.4 | 9.3 |
| Requests are refused | 0.8 | 10.3 |
| Streams are cut | 2.9 | 10.1 |
| Nothing is loaded | 0.3 | 9.9 |

The share of capacity in use read 0.83 to 0.99 in one run at 4,368 tokens/s, near the knee.
