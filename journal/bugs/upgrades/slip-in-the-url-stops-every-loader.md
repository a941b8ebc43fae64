# With a slip in `url_file`, the installers stopped every loader and succeeded

Found by an independent tester, a model, in the operator's tools.

**How it showed.** With a mistyped user or a byte order mark in the store's URL, each installer restarted a sound loader,
which then could not start. It said that the loader waits for its journal, and exited with 0.

**Cause.** Any failure to reach the store passed for a cluster that has no journal yet, and skipped the check of the service.
The URL's file was the only one whose byte order mark was kept.

**Fix.** An installer tries a changed PostgreSQL URL before it touches a running loader. It always waits for the loader to
listen. The file is read as the operator's other files are.

**Tests.** `tests/deploy/test_store_urls.py`. The tester's script passes in both forms.

**Cost.** A URL that works only with the loader's own environment can be changed only while that loader is stopped.
