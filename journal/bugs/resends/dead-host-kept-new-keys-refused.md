# After `recover`, a dead host kept all new keys refused

Found by an independent tester, a model: `fixes-bills`, `dead-host-keeps-new-keys-refused.py`.

**How it showed.** A machine with the loader, one of two gateways and a host was lost. After `recover` and `forget
gateway`, every new key got 503. The host could not be forgotten, since a ring used it.

**Cause.** [A fix](key-lost-with-a-lone-gateway.md) awaited every known host's log once any gateway was forgotten.

**Fix.** A host that is away is awaited only if it may have a key's last copies. `status` then says to take it off its
rings before `forget`.

**Tests.** `test_no_dead_host_is_awaited_if_a_survivor_has_every_key`.

**Cost.** The key store notes which gateways were forgotten.
