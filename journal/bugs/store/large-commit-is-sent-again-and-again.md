# A slow etcd got a large commit again and again, and the leader lost its lead

Found by a model that traced one failure of `test_every_loader_gets_each_record_and_a_successor_goes_on` on crowded cores. A standby had taken over during an append of 5 MB.

**How it showed.** That append failed at the first try with three members, three loaders and eight busy loops on one core. A small commit took 0.04 s there.
The first part of 1 MiB was sent six times in 4 s, and then the leader gave up, and a standby took over. Nothing that had been confirmed was lost.

**Cause.** Every first try waited 0.4 s, whatever it carried, and the second round about 0.7 s. Each try that was given up still went through etcd's log, and slowed the next.
So an etcd that needs over 0.7 s for a part could confirm no large commit at all.

**Fix.** A try waits 1.2 s longer for each MiB that it carries. In the same scene each part then took 0.75 to 1.2 s and one try, and the leader stayed. Each is one run, on etcd 3.4.

**Test.** `test_a_try_waits_longer_the_more_it_sends`. The test that first failed is unchanged.

**Cost.** A member that hangs in the middle of a large commit is left after 1.6 s, and not 0.4. If the next try fails too, a standby may take over.
An etcd that needs over 1.6 s for a part still confirms none.
