"""The live page and the Prometheus metrics, both drawn from the loader's status."""
