# SIGTERM to a host that was checking weights failed a load

An independent tester, a model, saw it once on a standby, and had no script.

**Cause.** The agent killed all its processes, and then lived long enough to answer that the check had died. The loader takes any
such error for bad weights.

**Fix.** An agent that is stopping answers no check. The host is then merely silent, which a load waits for or, for a standby,
passes over.

**Test.** `test_an_agent_that_stops_does_not_blame_the_weights_for_the_check_that_it_killed`. It was not repeated on real processes.

**Cost.** Not measured.
