# A manifest passed beside a new file that answered 403

**Found by** a model, as a known issue of 0.9.0.

**How it showed.** A template was added with the wrong mode. `load` exited 0, and served without it.

**Cause.** Some sources answer 403 for a missing file, so every 403 counted as absence. So did an unreadable file in a folder.

**Fix.** After a refusal, the same name with `no-such-` before it is asked for. If that is missing, the refused file exists. The name keeps
its folder and ending, so that a rule against all `.jinja` files shows none.

**Impossible** where that name is refused too. Such a source answers every request alike with and without the file. Refusing both would
refuse every bucket that may not be listed, for which a manifest is the only way in. That stays a known issue.

**Tests.** `test_a_manifest_is_stale_once_a_file_is_added_that_may_not_be_read`.

**Cost.** One more request for each refused name.
