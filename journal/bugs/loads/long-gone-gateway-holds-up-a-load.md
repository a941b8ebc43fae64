# A gateway that had left long ago held up a load for a day

A model found it by reading, while it fixed [the exact clone](cloned-gateway-confirms-for-its-original.md).

**How it showed.** A gateway was forgotten, or its name passed to a new machine. When a ring of that time was lost whole, even months later,
`load` exited with an error for a day.

**Cause.** The day was counted only from the ring's retirement.

**Fix.** It is also counted from the record of the gateway's departure. That machine can get no further lease without another record.

**Test.** `test_a_gateway_that_left_a_day_ago_holds_up_no_load_when_a_ring_is_lost`. It was not run on real processes, which takes a day.

**Cost.** A record every ten minutes for that day.

**Still open.** A gateway that is lost together with a ring takes the whole day. [No design can shorten that](../../decisions/the-gateway-s-lease.md)
while serving needs no loader. One that is silent and not forgotten also does, since its return leaves no record.
