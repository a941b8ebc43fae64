# After a lost store, a host that returned stopped every keyed request

An independent tester, a model, found it (`rollouts`: `returning-host-holds-all-keys.py`). None was answered for 16 s while the host
offered 200,000 keys, of which the store lacked none.

The hosts' copies of keys caused it: all keys waited for any host's offer, and a key that was once restored keeps an offer going.
A host that returns after binding has begun without it now holds keys only for its first page, and after each page that added a key.

`test_a_host_that_returns_later_holds_keys_only_while_it_brings_lost_ones` shows it. A key that only this host has, behind
a page that added nothing, can be bound anew until its page comes, as it could while the host was away.

The cost of the fix was not measured.
