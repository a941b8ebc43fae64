"""Judging a cluster from outside: throw-away clusters, recorded histories and their checker."""
