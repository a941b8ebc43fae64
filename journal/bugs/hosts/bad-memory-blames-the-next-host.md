# A host that damaged its rows had the next host moved

An independent tester, which is a model, found it (`stages`: `bad-memory-blames-the-next-host.py`).

**How it showed.** One bit of the head's memory for rows kept turning to 1. The next host was called sick and moved, and then the standby. All 8 streams ended in `stalled`.

**Cause.** The stage that is handed a damaged batch fails, and it cannot tell whose memory did the damage.

**Fix.** An agent checks each batch again once it has been sent, and counts the damaged ones in its word about that neighbour. Two in a minute single it out, and the stage after it is
not blamed. In the script, the head now moves, and the 8 streams finish after a pause of 7 s. I thought of suspecting both ends, as for a bad link, but timing the links to a standby cannot tell them apart.
Blaming the sender only when the fault follows the stage would need a second standby.

**Tests.** `test_a_stage_that_fails_on_rows_is_not_blamed_if_their_sender_damaged_them`, and the last two of `tests/agent/test_damage.py`.

**Cost.** One more hash of every batch that leaves a host, on the agent's event loop. It [does not show](../../measurements/cost-of-the-fixes.md#800-streams-with-the-later-checks) at 800 streams. An older agent reports nothing, and is judged as before.
