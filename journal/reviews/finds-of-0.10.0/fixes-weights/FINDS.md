# Finds: fixes to manifests, sources and pinning (3a51388d)

Worst first. "Before" is 780bd9d8. Paths are under `src/ringserve/`. `PORTS=low-high` limits the ports of `rig.py`.

## 1. After a rollback, a half upload is loaded and served (`half-upload-passes-after-a-rollback.py`)

- **Promise:** CHANGELOG: "`load` refuses a source in which only some of the last load's shards were rewritten". No fault. The known
  issue excepts close times only if "the model's last load came from elsewhere", and here every load came from one URL.
- **Shows:** v1 and v2 are loaded from a URL, and v2 is rolled back. One shard of v3 arrives, with a time close to v2's. `load` exits 0,
  and the answers are those of no release. Without the rollback it is refused.
- **Cause:** `loaded_before` (`cli/changes.py`, d9409849) follows `rolls_back` to v1, but the source was last read at v2. Both shards
  differ from v1, so `partly_replaced` finds none left.
- **Fix:** compare with the newest load that is no rollback, whether or not it was rolled back.
- **Before:** shows too. It is a hole in the fix.
- **Runs:** 2 of 2; `--control` passes. With `--unload` in place of the rollback it shows too (1 run), since then no load is compared.

## 2. A whole release is refused as half uploaded, and `touch` does not help (`whole-release-refused-with-no-times.py`)

- **Promise:** W1; weights.md refuses only while another shard "has not been written". No fault. **New.**
- **Shows:** every file is written anew, and one shard's bytes stay, as after a merged adapter. From two equal mirrors synced 2 s apart,
  or a server with no `Last-Modified` (`--timeless`), `load` says that shard "has not been written ... `touch` them all". It says so
  again after the `touch`.
- **Cause:** such a file's `modified` is 0, for unknown (`version_at_source`, `Source._version`). `uneven` skips 0, but
  `partly_replaced` (`backends/uploads.py`) takes it for 1970.
- **Fix:** skip those too. If refusing is meant, say that the source gives no times, and advise only a manifest.
- **Before:** loads and serves the release, in both cases.
- **Runs:** 2 of 2 for each case; `--control` passes.

## What held

- `check`, before and now, gave the same exit codes for a folder, HTTP, MinIO and nginx (HTTPS with gzip, a rate limit, no ranges, a
  denied suffix), with no manifest and with one made before. At 20 requests a second, the samples took a tiny model from 7 s to 19 s.
- A stale manifest that was made through a link in a checkout since deleted was refused by the loader.
- After an upgrade, SmolLM2 loaded by its hub name, online and offline, with and without the earlier manifest.

## Leads

- Read: with a plug-in that takes the whole folder, `plan manifest > manifest.json` inside it lists itself as empty, and is now always stale.
- Read: `_record` (`backends/hub.py`) fails an online load from a read-only cache that another tool has brought up to date.
- Read: if a first load took a half upload, the finished upload is then refused, and the mixture serves on.
- Not run: GCS, a hung disk, copies that differ between hosts, pinned empty files, and manifests of 0.8.0.
