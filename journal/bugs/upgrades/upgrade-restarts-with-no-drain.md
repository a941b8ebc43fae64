# `deploy upgrade` stopped or restarted nodes with no drain

Found as a lead by an independent tester, a model, from reading, in two cases.

**How it showed.** With the real installer and a stand-in for systemd: the first pass stopped an agent that `machines.toml` no longer listed, though it had stages, and a gateway before its successor ran.
Agents that had the release already restarted with no drain if their settings had changed.

**Cause.** `--only` spared only the roles that a machine still had. The upgrade took a node's version for all that its installer could change.

**Fix.** With `--only`, an installer leaves every other unit and its files, and says which are yet to be restarted or stopped. The upgrade drains for those restarts. It stops removed roles last, and refuses while a removed agent has stages.
A removed loader stops first, since nodes no longer dial it.

**Tests.** `tests/deploy/test_upgrades.py`.

**Cost.** One more installer on a machine that lost a role. A new role cannot take the port of a removed one in the same upgrade.
