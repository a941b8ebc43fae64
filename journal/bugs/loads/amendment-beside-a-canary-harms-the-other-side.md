# An amendment beside a canary of weights alone harmed the serving generation

Found by an independent tester, a model: `fix-loads`, `amendment-beside-a-canary.py` and `slow-canary-undoes-an-unload.py`. The first two came with `213e1c13`, which carries such an amendment's settings to the other side.

| How it showed | Cause | Fix |
|---|---|---|
| The amendment swapped a host with the standby. The serving ring got its own host as its standby, and later stayed down beside an idle one | Standbys were copied, but moves were not | A ring takes none of its own hosts as a standby, and then keeps those of its own that the amendment still uses. Our first mend kept removed ones too (`removed-standby-stays-beside-a-canary.py`) |
| An amendment failed and was undone, but its limits stayed on the serving generation | The undoing changed only the canary | It goes through the same function as the amendment |
| A slow `load --hold` started a canary again after a later `unload` of it. 0.14.0 does so too | `unload` noted a choice only for the main generation | It notes the canary's too |

**Tests.** The last three of `tests/loader/test_weights_alone.py`, from `test_a_slow_canary_does_not_undo_a_later_unload_of_the_canary` on.

**Cost.** None.
