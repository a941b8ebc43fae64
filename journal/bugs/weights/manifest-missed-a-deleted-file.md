# A manifest served a file that had been deleted

Found by an independent tester, a model: part `clients`, script `manifest-misses-a-deleted-file.py`.

**How it showed.** After a template was deleted from the source, `load --manifest` exited 0, and nodes served it from their
caches.

**Cause.** A missing file was taken for no access.

**Fix.** At a URL that gives other files, it is a change. In a folder it is one unless some node's copy has the file, since a host
may hold only its own shards.

**Tests.** `test_a_manifest_is_stale_once_a_template_is_deleted`.

**Cost.** None.
