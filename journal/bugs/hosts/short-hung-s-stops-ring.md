# A low `hung_s` stopped a sound ring

Found by an independent tester, a model: `ring`, `short-hung-s-stops-ring.py`.

With `hung_s = 0.2` and a trip of 0.8 s, every stream ended as `stalled`.

The head also used `hung_s` as the time after which batches that no stage has are taken for lost. One tick already exceeded it,
before any heartbeat could say that a stage was busy, so every epoch was closed before its probe was back. That time is now at
least 5 s. Stages are still restarted by `hung_s` alone.

Test: `test_a_hung_s_below_the_time_of_a_trip_stops_no_sound_ring`.

**Cost.** Not measured.
