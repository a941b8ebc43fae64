# Typos printed passwords and keys

Found by an independent tester, a model: `guards`, `drill-prints-an-api-key.py` and `store-typo-shows-the-password.py`;
and `outside`, `plan-typo-prints-the-password.py`.

**How it showed.** A missing quote printed a plan's URL or an API key. A comma before `password=`, or an `@` before a
URL, printed the store's password.

**Cause.** Errors quoted the line or the value, and each exit had a filter of its own.

**Fix.** No error quotes a line of TOML. A plan's values and the command line's words are hidden by one rule, in
`system/secrecy.py`. A store whose password lies within another setting, such as `/db&password=`, is refused before
libpq or a server can quote it.

**Tests.** `tests/cli/test_typos_beside_secrets.py`, and `test_a_drill_does_not_quote_a_broken_keys_file` in
`tests/gateway/test_guards.py`.

**Cost.** A syntax error gives only its line and column.
