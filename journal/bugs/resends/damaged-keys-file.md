# A damaged `keys.sqlite` was in no `status`, and moving it away gave a key a second answer

Found by an independent tester, a model: part `operator`, script `damaged-keys-file.py`.

**How it showed.** Keyed requests got 503 with no problem named. Once the file was moved away, the running loader
made an empty one, and a resend was answered by a newer generation.

**Cause.** Gateways offer their logs only on a new link, and the key service reconnected to its store without making
any.

**Fix.** The service remembers the store's own time at its last commit. A store that lacks it ends the spell as
leader, so every gateway links and offers again. Hanging up after every error was rejected, since a full disk would
then drop the links twice a second. An error shows as `keys_down`.

**Test.** `test_a_store_that_was_emptied_between_two_connections_binds_nothing`,
`test_keys_that_cannot_be_bound_are_a_problem`.

**Cost.** None in normal running.
