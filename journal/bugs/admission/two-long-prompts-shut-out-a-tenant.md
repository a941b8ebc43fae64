# Two long prompts shut out another tenant

**It has since been [fixed](long-prompts-take-anothers-share.md), and its test passes.** What follows was written while it was open.

An independent tester, a model, found it (`head`: `long-prompts-shut-out-others.py`). On a ring of about 400 rows/s, two prompts of
30,000 tokens were being read. Another tenant asked for under a quarter of the ring, and 42 of its 60 requests were refused as
`overloaded`. With one long prompt, none was. `325b3d3` refused none either, so the fixes for long silences brought it in.

The likely cause, from reading `Admission._press`: a long prompt is given extra time by its own rows alone. Two are then late
together, both are pressed, and they take 7/8 of the prefill. No fix has been tried. One to try is to give the extra time by the rows
of all the long prompts that have begun.

`test_two_long_prompts_leave_another_tenant_its_share` shows it, and is expected to fail.

The same tester's `turn-shuts-out-other-tenants.py --fast` had 13 of 90 small requests refused while answers took turns in a full
cache, with `stall_s = 10` and `queue_s = 2`. `325b3d3` refused 88. With default limits the script passes. That rest has no test yet.

**Cost.** Not measured.
