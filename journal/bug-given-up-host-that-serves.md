# A host that served the newest generation was treated as given up

Found by an independent tester, a model: part `t-record`, script `given-up-host-that-serves.py`.

**How it showed.** A stage of the old generation hung in a reload, and moved. The new one served on that host, but the same `load` again made another generation on the standby.

**Cause.** A host is marked as given up for all generations, and every later plan had it replaced.

**Fix.** A plan keeps the host if the newest ring of that name is healthy on it, and has not moved although it has the same standby. The mark itself stays until a ring next begins to serve there.

**Test.** `test_the_same_load_joins_on_a_host_that_only_the_old_generation_left`.

**Cost.** None known.
