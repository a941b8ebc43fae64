"""The replicated store: three etcd members order the log, and each loader keeps a copy."""
