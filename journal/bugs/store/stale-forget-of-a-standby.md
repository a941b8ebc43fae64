# A standby applied an old `forget` whenever it next led

Found as a lead by an independent tester, a model, from reading.

**How it showed.** In the core's test, a loader with no log took a `forget`, and another then led. The host returned and served. When the first loader led again, it dropped that host from the roster.

**Cause.** `pending.json` keeps a `forget` until its own loader has led. An unload is final, so its age does not matter, but a node may return.

**Fix.** A pending `forget` lapses if the journal has a later entry and lacks the event. The state has the time of its last entry, `written_at`, which is optional in a snapshot.
Terms would not do, since a loader that lost its disk takes a log with later terms from its holders. Handing it to the leader would not either, since the standby may be down for long.

**Test.** `test_a_forget_beside_the_log_lapses_once_another_loader_has_led`.

**Cost.** The operator repeats a `forget` that the next leader missed, as was already needed while that leader led. The rule compares two loaders' clocks, so a `forget` can outlast a turn that is shorter than their difference.
