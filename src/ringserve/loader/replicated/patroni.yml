# One PostgreSQL server under Patroni 4. `ringserve store postgres` adds where its data goes.
scope: ringserve
name: "$host"

log:
  deduplicate_heartbeat_logs: true

# There are no passwords. Every port asks for a certificate, and a loader's opens only its database.
restapi:
  listen: "$listen:7408"
  connect_address: "$host:7408"
  verify_client: required
  cafile: &authority "$folder/authority.crt"
  certfile: &certificate "$folder/member.crt"
  keyfile: &key "$folder/member.key"

ctl:
  cacert: *authority
  certfile: *certificate
  keyfile: *key

etcd3:
  hosts: "$etcd_clients"
  protocol: https
  cacert: *authority
  cert: *certificate
  key: *key

bootstrap:
  # Read once, by the first member. Later, change these with `patronictl edit-config`.
  dcs:
    # A commit returns once a replica has it too, and waits while no replica is up.
    synchronous_mode: quorum
    synchronous_mode_strict: true
    synchronous_node_count: 1
    # A silent primary is replaced after `ttl` seconds. Patroni allows no less, nor a shorter loop.
    ttl: 20
    loop_wait: 1
    retry_timeout: 6
    # A primary that has crashed is replaced at once, and not restarted. Its disk may be an old one.
    primary_start_timeout: 0
    postgresql:
      use_pg_rewind: true
      parameters:
        wal_keep_size: 1GB
        max_slot_wal_keep_size: 16GB
        # How long a replica takes to turn to a new primary, and either end to give up the other.
        wal_retrieve_retry_interval: 500ms
        wal_receiver_timeout: 10s
        wal_sender_timeout: 10s
  initdb:
    - encoding: UTF8
    - locale: C
    - data-checksums

postgresql:
  listen: "$listen:7432"
  connect_address: "$host:7432"
  authentication:
    superuser: &member
      username: postgres
      sslmode: verify-ca
      sslrootcert: *authority
      sslcert: *certificate
      sslkey: *key
    replication:
      <<: *member
      username: replicator
  pg_hba:
    - hostssl ringserve ringserve all cert
    - hostssl all postgres all cert map=members
    - hostssl replication replicator all cert map=members
  pg_ident:
    - members member postgres
    - members member replicator
  parameters:
    ssl: "on"
    ssl_ca_file: "$folder/clients.crt"
    ssl_cert_file: *certificate
    ssl_key_file: *key
    unix_socket_directories: ""
  # A server that cannot be wound back to the new primary's history copies the primary instead.
  remove_data_directory_on_rewind_failure: true
  basebackup:
    - checkpoint: fast
    # While no replica is up, any stream with a slot confirms commits, even that of half a copy.
    - no-slot

# `ringserve store postgres` ends the server if Patroni hangs, so no machine needs to be reset.
watchdog:
  mode: "off"
