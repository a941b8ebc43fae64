# After a blip in a drain, a gateway refused the old generation for good

An independent tester, which is a model, found it (`record`: `blip-in-a-drain-ends-resuming.py`). A pause of 4 s or one reset was enough.

**Cause.** A gateway with no session on a draining ring called it drained at its first moment of bad health, and that is never undone.

**Fix.** It keeps a ring that had streams when it broke for as long as those wait, and until they have had time to return to a head that has
recovered. A head that has restarted counts no sessions, so its last report alone would not do.

**Not chosen.** Taking `drained` back. The loader may have acted on it, and resumes would still be refused during the blip.

**Tests.** `test_a_draining_ring_takes_resends_again_after_a_blip`, `test_another_gateway_can_still_resume_a_stream_of_the_draining_ring`.

**Cost.** A ring that dies for good with streams on it can stay `draining` for `stall_s`, even if they have gone elsewhere.
