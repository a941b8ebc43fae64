# An upgrade from 0.10.0 fenced a long journal, and never converted it

Found by an independent tester, a model: `operator`, `long-journal-is-fenced-and-never-converted.py`.

**How it showed.** With a journal of 53 MiB, the new loader waited for room for ever, and 0.10.0 refused its fenced store.

**Cause.** The whole journal was one record, which may have 48 MiB. The fence came before that record, and "too large" passed for "disk full".

**Fix.** The rule is that nothing irreversible happens before everything has fitted. The journal goes in pages of 1 MiB behind a marker record. The fence
follows the pages, and a last small record releases the marker. A reader applies nothing while the marker is there. Release 0.14.0 takes the marker for a newer
format, so it cannot run half a journal, and it reads a finished one as usual. A store that 0.14.0 had fenced is converted too. An entry that can never fit is named, with no fence.

An end marker alone was the first idea, but 0.14.0 would have taken the first page for the whole. A new format byte on the pages would have locked it out for good.
In etcd, "only the loader with the old store may lead" used to end with the first journal record, and now ends with the last.

**Tests.** `tests/migrate/test_long_journals.py`. The tester's script passes.

**Cost.** None after the conversion.
