# Two loaders on a database's first image took turns for ever

The simulator found it, at seed 290523840254 of 7243163d.

A log that names no holder starts with no node. The first holder to dial shows a later log, which ends the term. A lone loader keeps
that link, and catches up at its next start. With two loaders the other took the turn, and a standby keeps no links. So each began
before any node had dialled it, and neither ever caught up.

A loader now remembers the node that ended its term, and on such a log its next start awaits that node.
`test_a_loader_on_its_first_disk_awaits_a_node_that_has_shown_it_a_later_log` shows it.

**Cost.** If that node dies just then, the loader waits for another copy or for `forget`.
