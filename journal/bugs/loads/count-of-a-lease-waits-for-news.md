# The loader's count of a lease's day could wait for other work

The simulator found it, at seed 438728838979 on `3ccfacb3`. It came with `be2e463d`, so no release had it.

**How it showed.** "A review was skipped", which would have journaled that another ten minutes of a lease had passed.

**Cause.** That commit let the loader skip reviews until the count is due, but it asked only when it next judged its hosts, up to a second later. That made a wait
longer by at most 0.2%, and never shorter. Also, the simulator and the tests with short leases shortened the count's step in only one of the two modules that now read it.

**Fix.** Every tick asks whether the count is due. The simulator and those tests shorten the step everywhere.

**Test.** `test_a_quiet_loader_counts_a_lease_s_time_when_that_is_due`, which is that seed. It fails if either part of the fix is taken out.

**Cost.** None.
