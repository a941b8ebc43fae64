# Requests that named their generation kept an empty ring draining

Found by an independent tester, a model: part `t-record`, script `named-requests-stall-swap-amendment.py`.

**How it showed.** An amendment under `swap` replaced the only ring, while one client sent `Ringserve-Generation`. Nothing was answered for 65 s, with no fault.

**Cause.** A gateway kept a leaving ring for any waiting request that was tied to its generation. A new one cannot use that ring, and waited for the successor, which waited for its room.

**Fix.** Only a request that has been on a ring, or is a resend, keeps one.

**Test.** `test_a_new_request_that_names_its_generation_keeps_no_empty_ring_draining`.

**Cost.** None known. Speed was not measured.
