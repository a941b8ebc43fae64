"""The benchmarks. They reach a cluster only through HTTP, the command and `nodes.json`."""
