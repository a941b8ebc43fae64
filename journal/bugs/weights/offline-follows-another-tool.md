# An offline load took another tool's partial fetch

**Found by** an independent tester, a model (`clients`: `offline-load-takes-another-tool-s-revision.py`).

**How it showed.** A commit that was never loaded served without its `generation_config.json`.

**Cause.** The last fetch was recorded in the hub cache's `refs/main`, which any tool's fetch of one file moves.

**Fix.** A whole fetch also writes `refs/ringserve/REVISION`, and that decides offline.

**Still open.** With no such record the common one stands, and may name a commit of which single files were fetched. Offline, that looks like a commit without the
file. Refusing would stop every cache that `hf download` or 0.9.0 filled.

**Tests.** `test_offline_a_name_does_not_follow_another_tool_s_fetch`.

**Cost.** To load another tool's later fetch offline, a plan must name its commit. The command says so.
