"""A whole cluster on one machine, as `ringserve up` runs it."""
