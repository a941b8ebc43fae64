# A URL's expired credentials kept a model down

Found by an independent tester, a model: `fix-loads`, `expired-credentials-keep-a-model-down.py`. It came with `213e1c13`, and 0.14.0 does not have it.

**How it showed.** The credentials in a plan's URL expired, and the operator gave each machine its own and loaded the bare URL. A host that then lost its disk got only 401s.

**Cause.** A bare URL no longer takes a live generation's credentials away, since `plan show` prints one. The loader cannot tell the two intentions apart.

**Fix.** A host that is refused with the plan's credentials tries the bare URL. If that is refused too, or gets a 404, it reports the first refusal.
At first the 404 counted, so a brief 403 failed the load (`second-try-hides-a-refusal.py`, by a tester that is a model, and `test_a_404_for_the_bare_url_does_not_hide_the_refusal`).

**Test.** `test_a_host_reads_the_bare_url_once_the_plan_s_credentials_are_refused`.

**Cost.** One refused request for each piece while the credentials stay expired.
