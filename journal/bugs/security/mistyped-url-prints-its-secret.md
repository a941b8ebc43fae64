# Small slips in a model's URL printed its secret

Found by an independent tester, a model: `guards`, `mistyped-url-prints-its-secret.py`.

**How it showed.** A URL with an env file's quotes, or with one slash after its scheme, was quoted as a missing folder.

**Cause.** `is_url` did not know those slips.

**Fix.** Leading quotes are passed over, and `WORD:/` with a later `@` counts as a URL. Both get the error for a malformed URL, which quotes nothing.

**Tests.** `tests/plan/test_hostile_text.py`.

**Cost.** A relative folder of that shape needs a leading `./`.
