# A rollback or a restoration loaded the wrong weights

Found by independent testers, which are models: `loader`, `rollback-returns-to-rejected-weights.py`,
`failed-swap-restores-rejected-weights.py`, `repeated-rollback-loads-rejected-weights.py`,
`rollback-after-unload-skips-a-load.py`; `record`, `repeated-rollback-loads-rejected.py`,
`rejected-weights-come-back.py`.

**How it showed.** With one long answer still draining, or after a failed rollback or an `unload`, `rollback`
exited 0 with rejected weights or skipped a load. The loader did the same by itself after a failed swap.

**Cause.** The target was the highest complete load below the newest live one. A load is complete only after
the old generation's last answer, and a load that has failed or was unloaded is not live.

**Fix.** The state now records which loads took over, which a rollback was to undo, and which were unloaded
while they served. All of it follows from records that older releases wrote, so their journals give the same
answers. `loader/succession.py` chooses from it, and asks for a number where the choice is unclear. Nodes
remember what took over.

**Tests.** `tests/loader/test_succession.py`.

**Cost and misses.** A default `rollback` is now refused if the load before was rolled back or unloaded while
it served. The journal has one more kind of record, and assignments one more field.
