# Four holes in the fixes to keys and limits

Found by an independent tester, a model, that read those fixes.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `paused-gateway-blocks-flex-work.py` | A tenant's flex work never started on an idle ring | The head kept a paused gateway's last count of what was held under another host | The newest `Confirm` counts, even if it names no other head |
| `queued-flex-work-ignores-the-rate.py` | 30 flex answers used five minutes of a rate in 20 s | Short prompts all passed the rate at once, and a head knows no rate | Flex work that has not started is taken back once it would wait 15 s for its rate |
| `changed-sessions-miss-waiting-flex-work.py` | A changed `sessions` did not apply to a queue | A head learns limits only from new sessions | Such work is sent again |
| `keyed-stream-cannot-resume-on-a-paused-canary.py` | A true resume got a 403 | A restarted gateway knew only the ring's present placement | An event id's tag may be that of any earlier placement |

Reserving each answer's `max_tokens` would also have bounded the queue, but a tenant with long answers could then use only a part of its rate.

**Tests.** `test_a_paused_gateway_s_last_count_does_not_outlast_another_s_word`, `test_flex_work_leaves_a_head_s_queue_while_its_tenant_is_far_ahead_and_counts_once`,
`test_waiting_work_starts_under_its_tenant_s_new_limits` and `test_a_resume_is_known_to_be_true_after_its_ring_has_moved`. The scripts pass.

**Cost.** A flex queue that is ahead of its rate may be sent to its head every 15 s. Answers that have started still count only when they end. Beside a gateway
of 0.14.0, which tells no count, flex work under another first host can start and pause repeatedly.
