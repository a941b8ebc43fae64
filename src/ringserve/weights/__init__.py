"""Pins a plan's model, and gets each node its share of it onto its own disk.

A command uses `pinning`, which reads a folder, a `hub` commit, or a `manifest` and its `comparison`
with the source.

A node has a `courier.Courier`, which runs a helper (`process`) only while there is work. The helper
checks and prunes the disk (`depot`), fetches (`fetch`) and supplies peers (`supply`). The decisions
are in `stock` and `choices`, and in the loader's `shares`.
"""

OLD_WEIGHTS_GB = 100
"""The default budget for fetched weights that nothing needs any more."""
