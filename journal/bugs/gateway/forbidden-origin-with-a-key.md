# A forbidden origin was answered if it had a key

Found by an independent tester, a model: `guards`, seen once, with no script.

**How it showed.** It got 200 with no CORS header, where 403 is promised.

**Cause.** With keys, only the preflight was refused.

**Fix.** Every request from such a site gets 403.

**Tests.** `test_a_key_does_not_let_a_forbidden_site_in` in `tests/gateway/test_guards.py`.

**Cost.** A page that shares the gateway's origin behind a proxy now needs `--allow-origin` too.
