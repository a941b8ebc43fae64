# A refused load replaced the source's password

**Found by** an independent tester, a model (`commands`: `refused-load-replaces-the-password.py`).

**How it showed.** A later `replace` got 401 from the source.

**Cause.** The password was kept before any check, and an amendment sent none.

**Fix.** It is kept once a load is saved or joined, or an amendment is accepted.

**Tests.** `test_a_refused_load_leaves_the_password_alone` in `tests/loader/test_same_load.py`.

**Cost.** None known.

**Its script** now exits 2: the old password cannot compare the manifest, so the load is refused earlier, in other words.
`reviews/finds-of-0.10.0/replaced-weights/refused-load-replaces-the-password-strict.py` tries both refusals, and passes.
