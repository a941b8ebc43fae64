# A corrected netrc file was never read

**Found by** an independent tester, a model (`outside`: `mended-password-is-never-read.py`).

**How it showed.** The host still got 401 after 120 s.

**Cause.** A fetch kept its first client.

**Fix.** It makes a new one after each failed round.

**Tests.** `test_a_corrected_password_is_read` in `tests/weights/test_mending.py`.

**Cost.** None.
