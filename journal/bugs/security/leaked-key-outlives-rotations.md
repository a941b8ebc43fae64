# A leaked loader's key outlived every rotation

Found by a model that listed the known bugs of 0.14.0 from the journal.

**How it showed.** With a current credential for a name that the loader had not heard, the key could still halt it and retire rings. A loader with no log believed a copy under it.

**Cause.** [Earlier keys](../../decisions/earlier-keys.md) are believed so that a rotation cannot undo an unload, and nothing could end them.

**Fix.** `ringserve credentials revoke` drops the earlier public keys, and marks the log's earlier keys as revoked. It refuses while a node or the log's copies are away, since only then can an earlier key be the sole witness of a change. Rotation alone behaves as before.

A revoked log key still opens rows, because holders keep rows under the key that they were written with. It no longer proves a copy's extent. So a thief who runs a current holder can still alter old rows of that one copy; that needs a hostile node, which the guarantees do not cover. The marks are new lines in `loader.pem`, which 0.14.0 ignores.

**Tests.** `test_a_revoked_key_retires_nothing_even_under_a_name_that_was_never_heard`, `test_keys_are_revoked_only_after_a_rotation_and_with_every_node_in_contact` and `tests/log/test_revoked_keys.py`.

**Cost.** One more step after a leak.
