# Mirrors with one ETag and time were mixed

**Found by** the model that fixed [mirrors](mirrors-gave-a-mixed-model.md).

**How it showed.** With fixed file times, a shard of each mirror was pinned if each file's two reads reached one mirror.

**Cause.** Mirrors were told apart only by their headers.

**Fix, in part.** Each file with no hash is also sampled: 32 blocks of 4 KiB, evenly spread. Each takes a new connection, since a
balancer of connections would send kept ones to one mirror. A server that ignores ranges is not sampled, so that it loads as before.

**Impossible** in full. A balancer that hashes the path gives the same answers as one server with a release that changed one shard,
which must load. Mirrors that differ only between the samples can be missed too. Each further full read would only halve that chance.

**Tests.** `test_mirrors_with_equal_etags_and_times_give_no_mixed_model`.

**Cost.** With no manifest, 32 connections and up to 128 KiB for each such file.
