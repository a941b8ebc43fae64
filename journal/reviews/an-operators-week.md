# An operator's week

A model that wrote none of ringserve tried 0.8.0 as a new platform team would. **It finished only part of the week.**
Each case ran once, on three cores, with no background traffic.

| Case | Result |
|---|---|
| Three installs at once | A wheel took 56 s, and a git URL 61 s. `scripts/start` installed in 55 s, and then clearly refused a busy port 8000 |
| The tutorial, from the git URL, without its curl line and page | The answers were as printed, and equal after a host was killed |
| A canary aborted, one promoted, and a host replaced and put back | Each command succeeded |
| Installers for seven machines with host names, each in its own namespaces | Agents and gateways started, and the loader waited for its journal |
| A machine added, in a file with a byte order mark and CRLF | It started, and no other agent or gateway restarted |
| The runbook's commands for a lost loader | The last lacked `--cluster`, which is mended. The first failed with "runuser: failed to execute ringserve: Permission denied", perhaps because the release was a link to a scratch folder. **The recovery was not completed** |

A script stood in for systemd. It did not restart the loader after `deploy init`, so the deployed cluster never served.

**Not tried, or not finished:** the balancer, stock clients, tenants and keys, a reload from a URL, a second model, a drain,
adding and removing a ring, rotation, a backup, the bill, the page, the metrics, and the upgrade from the last release.
