# An exported credential could be any node of its role

A known limit of 0.8.0, listed by a review of the code.

**How it showed.** One exported folder joined as two hosts.

**Cause.** `--name` was optional.

**Fix.** An agent's or gateway's export needs `--name`, or `--any-name`. The cluster folder keeps nameless ones for
`up`. They lie beside the authority's key, which can make any name.

**Tests.** `test_an_exported_credential_cannot_be_two_nodes`,
`test_a_credential_for_any_node_is_exported_only_on_request`.

**Cost.** Scripts that export with no name need one more option.
