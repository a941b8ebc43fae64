# A host whose source hung did not ask its peers again

Found as a lead by an independent tester, a model, from one run.

**How it showed.** A load failed at `place_s` = 40, though the hosts behind had the pieces by then.

**Cause.** The library repeated a request that had timed out three times, so a round of the fetch took 80 s.

**Fix.** A fetch lets the library repeat a request only within its first 19 s. The round then fails after 20 s, and the next asks the peers first.

**Test.** `test_a_host_whose_source_hangs_asks_its_peers_again_before_that_source`.

**Cost.** A download that breaks after 19 s goes on in the next round, from where it was, and not at once. A `place_s` of about 20 or less still ends first.
