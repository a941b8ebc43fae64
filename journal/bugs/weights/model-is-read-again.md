# A source with no hashes is read again by every command

Tried, and impossible without letting stale weights back in.

**Found by** rerunning a tester's script, which a model wrote (`loader`: `failed-fetch-is-thrown-away.py`).

**How it showed.** After an outage at 50 of 64 MB, the next load took 129 MB. The script allows 40.

**Cause.** The [fix of stale manifests](stale-manifest.md) reads every file whose ETag is no hash, and the hosts then fetch it. The
script's server gives no ETag or time. The bug that it was written for has not returned: with hashes for ETags, the second load takes
14 MB (`failed-fetch-is-thrown-away-strict.py`, in `reviews/finds-of-0.10.0/replaced-weights`).

**The attempt** is `experiments/compared_once.patch`. The command keeps each piece that it has compared, and the loader passes those on.
The script then passed, with 14 MB. But its twin, `tensor-changes-between-two-loads.py`, failed: the second load accepted a stale manifest.

**Why none can work.** A load that reads under 40 of 64 MB leaves some tensor unread. If just that one was changed, the server's answers are
the same, yet the load must be refused. nginx's time and size do not help, since a reproducible build or `touch -r` keeps both. So each
command needs one copy, and a wait beats wrong weights.

**Not tried.** A load of new weights takes two copies, and could take one if it compared only the pieces that some node already holds.
That would need every node's holdings before the load is saved, and would not pass the script either.

**Tests.** `test_a_published_manifest_saves_the_download_where_etags_are_times` and `test_a_url_is_read_once_until_it_changes` each keep
a case that is expected to fail.
