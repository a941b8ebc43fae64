# A replay and a queued prompt waited for each other for a minute

Found by a model, as tester: `ring`, `replay-waits-for-a-barred-prompt.py`.

After one lost host, a healthy ring ran no prefill for a minute. Replayed streams were silent for 61 s, and new prompts were refused.

**Cause.** Three rules formed a cycle. The replay borrowed its prefix from a prompt that had not started. A waiting replay slows its
tenant's streams. A slowed tenant's new prompts may not start.

**Fix.** Whatever is waited for inherits its waiter's right: a lender is held back only if its borrower would be too. `head/lending.py`
lists all that a session can wait for. Reading that list showed three more waits with no good end:

- A later choice or prompt of a begun request could also slow its tenant's streams, and is held back like a new prompt. While it is held
  back, it now slows nothing. Beside 300 streams, a list of eight long prompts had no token after 300 s, and now ends in 110 s.
  Letting it start was tried first, and a flood of choices then cost another tenant its targets.
- A replay waited for its lender's room, though that prompt may be far longer. It now reads the rows itself, and others borrow from it.
- A step looked at only 32 of a tenant's prompts over all generations, so those of a generation with a full cache hid the next one's.
  That was the tester's lead.

**Not chosen.** Borrowing only from started prompts would stop a burst from sharing its prefix.

**Tests.** `test_streams_do_not_slow_down_for_ever_for_a_list_that_they_thereby_hold_back`,
`test_a_replay_lends_its_right_to_start_to_the_new_prompt_that_it_waits_for`,
`test_replays_do_not_wait_for_room_for_a_longer_prompt_with_the_same_opening` and
`test_prompts_that_lack_room_in_one_generation_hide_none_of_the_next`. The simulator fails a ring that idles beside work which may start.

**Cost.** None known.
