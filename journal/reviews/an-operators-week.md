# An operator's week

A model that wrote none of ringserve tried 0.8.0 as a new platform team would. **It finished only part of the week.**
Each case ran once. The first ones ran on three cores, with no background traffic.

| Case | Result |
|---|---|
| Three installs at once | A wheel took 56 s, and a git URL 61 s. `scripts/start` installed in 55 s, and then clearly refused a busy port 8000 |
| The tutorial, from the git URL, without its curl line and page | The answers were as printed, and equal after a host was killed |
| A canary aborted, one promoted, and a host replaced and put back | Each command succeeded |
| Installers for seven machines with host names, each in its own namespaces | Agents and gateways started, and the loader waited for its journal |
| A machine added, in a file with a byte order mark and CRLF | It started, and no other agent or gateway restarted |
| The runbook's commands for a lost loader | The last lacked `--cluster`, which is mended. The first failed with "runuser: failed to execute ringserve: Permission denied". That came from the tester's Python being in a private folder, not from the product. **The recovery was not completed** |

A script stood in for systemd. It did not restart the loader after `deploy init`, so the deployed cluster never served.

## The rest of the week

A model went on with one cluster from `ringserve up`: four agents, one gateway, SQLite and the stand-in, on four cores.
It found no product bug. Two tenants sent 1,512 requests with OpenAI's stock client and no retries, and none failed.
That traffic ran through the backup, but **had ended before the reload, both recoveries and the upgrade**.

| Case | Result |
|---|---|
| Tenants and keys | Wrong and revoked keys got 401, and both keys worked during a change. A broken file kept the old keys, and `status` named its line |
| A second model | Refused on shared hosts until `--beside`, and then both served |
| A ring added, a drain, and the ring removed | Each worked, and a model's last ring could not be drained. With two models, `drain --ring` needs `--model`, which the guide now says |
| Credentials rotated in three steps | Serving went on, and the old operator's credential no longer connected |
| A backup restored from before a reload, and then the loader's whole folder lost | Both times the loader halted, `recover` kept both live models, and a resent key got the same answer |
| After the lost folder | `rollback 1` failed, though loading the old plan worked, and the old monitoring token got 401. The guide now warns of both |
| The bill, after both recoveries | Refused until the gap was accepted. Requests and tokens then equalled the client's count for every tenant and model: 1,517 requests, with five sent by hand |
| Metrics | The gateway counted both bad keys. The loader's metrics needed its token, which also fetched the page |
| A folder made by 0.7.0, stopped and started on 0.8.0 | It resumed with its history and the same closed bill. A resend was billed once, and `rollback` worked |

**Not tried:** the balancer, Anthropic's client, a reload from a URL, tenants' limits under load, the page in a browser,
and Prometheus itself.
