# A preempted prompt lost its cached count

Found by the simulator, with seed 104.

**How it showed.** A request that ran only the last 4 of its prompt's 68 rows stated none cached.

**Cause.** The head kept the count by adding to it at each start. This session was preempted at position 64 before it had
run a row, and its count was then 0. I did not trace which step had lowered it.

**Fix.** The count is the prompt's length less the rows that came back for the request.

**Test.** `test_the_count_goes_by_the_rows_that_came_back_for_any_session_of_the_request`.

**Cost.** None.
