# The keys file is judged by its content

**Problem.** `command > keys.toml` empties the file before it writes it, and an empty file revoked every key. So the gateway asked
whether a writer still had it open: by a lease if it owned the file, and otherwise by counting inotify events. That took 142 lines
and two time limits. An event does not say who opened a file or why, so a reader could put a revocation off for 60 s, a `touch` could
hide a writer, and a failed command still locked everyone out. A rejected file was only logged, so a revoked key worked on beside "No problems".

| Option | Result |
|---|---|
| Keep detecting writers | Each fix found another order of events that looks the same. It sees nothing over NFS. |
| Require a closing line, or a rename | Breaks every existing file, or every editor that saves in place. |
| **Zero bytes changes nothing, and any other steady file is obeyed** | One rule, which an operator can check by looking at the file. |

The cost: a writer that pauses for 0.6 s between two valid halves has the first half obeyed until it goes on. Emptying the file no
longer revokes, and `status` says so. A file with only a comment does, and a gateway now starts on one too.

**Errors quote nothing.** The old ones named the tenant and passed on the parser's text. But a key is a name in `sk-1f0c = "acme"`, and the
parser quotes a repeated name, and these errors now reach `status`. So an error has a line and fixed words. `tomllib` keeps no positions.
Parsing ever longer prefixes would find the line exactly, but takes quadratic time in a long list of keys, so a search for the name finds it.

**Comparing gateways.** Each reports one digest of its tenants, keys and limits, so comments and order do not count. A digest for each
tenant would name the line that differs, but would put every tenant in each second's status.
