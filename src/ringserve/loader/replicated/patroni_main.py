"""Runs Patroni, which may then not renew a lock that another primary has had since.

A primary that wakes from a pause still believes that it has the lock. If the lock is free just
then, Patroni takes it as if it renewed it, with no election and no `pre_promote`. And it often is
free, since an etcd leader that wakes on the same machine ends every lease. The other servers would
be wound back to the old primary, and lose what they have confirmed. Patroni has no hook for this.
"""

import base64
import json
from typing import Any


def guard_renewals() -> None:
    from patroni.dcs.etcd3 import PatroniEtcd3Client

    unguarded = PatroniEtcd3Client.txn

    def txn(client: Any, compare: Any, success: Any, failure: Any = None, **options: Any) -> Any:
        """Only the renewal of an expired lease has a `failure`, which takes a free lock."""
        if failure:
            lock, own_name = (base64.b64decode(compare[each]).decode() for each in ("key", "value"))
            found = client.range(lock.removesuffix("leader") + "sync", None, False, **options)
            notes = [json.loads(base64.b64decode(each["value"])) for each in found.get("kvs", ())]
            if any(note.get("leader") not in (None, own_name) for note in notes):
                failure = None
        return unguarded(client, compare, success, failure, **options)

    PatroniEtcd3Client.txn = txn


if __name__ == "__main__":
    from patroni.__main__ import main

    guard_renewals()
    main()
