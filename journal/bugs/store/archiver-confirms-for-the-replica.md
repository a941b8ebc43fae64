# An archiver of the log confirmed commits in the replica's place

An independent tester, a model, found it (`operator`: `archiver-passes-for-the-synchronous-replica.py`). With
`synchronous_standby_names = '*'` and the replica down, a load and a key were confirmed, and the promoted replica lacked them.

The loader asked only whether the setting was empty. With a URL of several servers it now also looks at who is synchronous,
and treats an archiver there like a replica that lags: `store_unsafe`, and no load or key. A role that cannot see that
is refused if the setting has `*` and only archivers are connected.

`test_an_archiver_does_not_pass_for_the_synchronous_replica` shows it. It costs one more query in each commit and binding.
Behind a URL of one server nothing changes, since a synchronous archiver may be all that its operator wants.
