# `recover` judged a store other than the one that mattered

Found by independent testers, models: part `operator`, scripts `restored-halts-another-store.py` and
`recover-guard-reads-old-journal.py`, and its leads; part `store`, script `recover-plan-stops-all-for-a-drained-ring.py`.

| How it showed | Cause | Fix |
|---|---|---|
| `--restored` halted a new, empty journal | It made a missing one first | It refuses a journal that no loader has used, and says where it looked |
| `--if-generation` retired a live canary | It read the old journal | In a halt, `recover`, `forget` and `unload` judge it by what the nodes hold |
| `--plan` stopped all for a drained ring | Refusals of the load came after the stop | The loader first checks drains as they will be, the gateways and the store |
| In a halt, `status` and `unload` did not know the load that served | They read the old journal | `status` adds the newest gateway's loads, and `unload` drops its note |
| A repeat exited 1, even with the plan still unsaved | The store was no longer halted | For an hour it finishes or joins the first |

**Rejected.** Obeying the refusal of `check --hosts`. That too is judged by the old journal.

**Tests.** `tests/cli/test_recover.py`, and the last two in `tests/loader/test_doubtful_stores.py`.

**Cost.** None.
