"""Converts what earlier releases stored, once, as a node starts.

A loader enters by `store.Upgrade`, and an agent or gateway by `node.upgrading`. The readers use
today's structs where those still describe the stored bytes. Stores that each release really wrote
are in `tests/migrate` and `tests/usage`, and show when a change would break one.
"""
