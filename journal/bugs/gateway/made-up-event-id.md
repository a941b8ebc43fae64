# A made-up event id escaped refusal for load

A known limit of 0.8.0, listed by a review of the code.

**How it showed.** On the gateway's core, any id with a right checksum was opened as resumed for 60 s after a ring
broke.

**Cause.** A client could work out every part of an id.

**Fix.** The id's mark of its ring is now a hash of the placement, the tenant, the request and the cluster's id, which
no client is told. Only the mark of a placement that has just broken is spared.

**What else was weighed.** A key from the loader's credential would change in a rotation, and streams could then not
find their heads.

**Test.** `test_a_made_up_event_id_does_not_get_past_admission`.

**Cost.** One short hash for each attempt. A real id can still be sent more than once, for the same answer.
