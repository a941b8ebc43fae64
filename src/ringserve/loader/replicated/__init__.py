"""The store of a production cluster: three PostgreSQL servers, which Patroni fails over on etcd."""
