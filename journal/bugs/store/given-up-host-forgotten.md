# A host that was given up before `recover` never became a spare

A lead from an independent tester, a model, who read the code.

**How it showed.** In a test of the core, a standby took over from h3, h3 came back, and the journal was lost. The ring
then stayed without a standby.

**Cause.** A move's tombstone says where the stages are, but not that the loader moved them. A host that an operator
replaced must be left alone, so no host was taken.

**Fix.** The gateways' memoir lists the hosts that were given up. It is believed only from a gateway that knows of every
move and load that the journal does. A stale gateway that is the first node to join a recovered journal passes
that test, and can make a standby of a host that an operator has since replaced. That host must still prove itself.

**Test.** `test_a_host_that_was_given_up_before_the_journal_was_lost_becomes_a_spare`, and the one after it, in
`tests/loader/test_memoirs.py`.

**Cost.** Not measured.
