# `recover` called off a move that had only begun

Found in a review of the tests, by a model.

**Cause.** A lost commit might have ended the move, so none was believed.

**Fix.** The move goes on, under a placement's number past the Unix time. If a lost commit had finished it, that is the nearer result.
One whose new host is absent fails, with an entry in `history`.

**What failed.** Keeping those too. An amendment back to the old hosts was then refused until the move's deadline.

**Test.** `test_a_move_that_had_only_begun_is_finished`.

**Cost.** The new host loads its stages again. A call-off that no gateway in contact heard is lost, like any such command.
