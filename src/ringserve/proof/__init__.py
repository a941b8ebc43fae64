"""Tools that test a cluster from outside: the drill, benchmarks, simulator and history checker."""
