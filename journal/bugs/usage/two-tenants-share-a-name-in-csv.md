# Two tenants share a name in CSV

A tester of 0.8.0, a model, saw it once (part `guards`).

**How it shows.** On real processes, `usage --by tenant --csv` gave the tenants `=1+1` and `'=1+1` a line each, both named `'=1+1`.

**Cause.** `_inert` puts `'` before a formula, and writes what cannot be printed with a backslash. It escapes neither of those two characters.

**Fix.** Both are escaped now.

**Test.** `test_two_tenants_never_share_a_name_in_csv`.
