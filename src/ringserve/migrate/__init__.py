"""Converts what earlier releases stored, once, as a node starts.

A loader enters by `store.Upgrade`, and an agent or gateway by `node.upgrading`. The readers have
frozen copies of the old structs, so that today's code can change freely.
"""
