# After a fast clock was set right, all new usage was dropped

An independent tester, which is a model, found it (`bills`, `clock-set-right-drops-all-usage.py`).

Details had expired under a clock that was six hours fast. The time up to which they may be gone then
lay in the future, and every new request was taken for one whose details had expired.

No details of the last five minutes ever expire, so booking now trusts that time only up to five minutes
ago. The tester proposed to take the stored time back. I kept it, because reports and resends of the
fast hours still need it. The cost: until it has passed, a log that is over five minutes late makes a gap.
`test_details_that_expired_on_a_fast_clock_keep_no_new_request_out_and_let_no_resend_in` shows it.
