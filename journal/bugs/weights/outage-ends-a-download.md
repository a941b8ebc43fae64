# A source's short outage failed `load`, and the file started over

**Found by** an independent tester, a model (`outside`: `short-outage-ends-the-download.py`).

**How it showed.** `load` failed within 1.5 s with 36 of 40 MB, and the next was sent all 40.

**Cause.** Retries were left to the library, whose three take a second. Each copy began by truncating its file.

**Fix.** Every read by the command is repeated from where it broke, until `place_s` passes with no byte. A definite refusal ends
it at once. A later command goes on from the bytes that are there.

**Tests.** `test_a_download_outlasts_an_outage` and `test_a_download_that_was_given_up_goes_on_where_it_was` in
`tests/weights/test_pinning.py`.

**Cost.** A mistyped host fails after `place_s`. The cause is printed at once.
