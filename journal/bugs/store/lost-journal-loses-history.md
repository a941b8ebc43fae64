# A lost journal lost the history and the plans of ended loads

A known limit, listed when the round began.

**How it showed.** After `recover`, `history` listed only the live loads, and `rollback N` knew no N.

**Cause.** Nodes remembered only what was live.

**Fix.** `loader/memoirs.py`. A gateway's assignment carries the history and the ended loads' plans under its seal, which
gateways of every release store without reading. They come back apart from the loads that the journal saw itself. A plain
`rollback` rests on knowing that no load is missing, and a memoir may have gaps, so it still asks for a number.

**Tests.** `tests/loader/test_memoirs.py`.

**Cost.** Up to 768 KiB before compression in each assignment to a gateway, and a new assignment at each change that the
history lists. The journal's format is 5, and a snapshot's 8.

**Left.** What does not fit, and everything if every gateway's disk is lost too. For a move that had only begun, see
`bugs/store/lost-journal-loses-a-begun-move.md`.
