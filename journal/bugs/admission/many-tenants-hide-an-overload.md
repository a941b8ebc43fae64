# Many tenants hid an overload, and slowed each other's streams

It was two known issues. A run of 84 rings with 1,200 tenants then showed how bad it was: 1% of an overload's requests were good, and the largest tenant was 6% good below capacity.

**Invariant.** An overload costs a ring about the same, however many tenants it comes from.

**Cause.** Three rules were for each tenant alone.

- Each had its own door, and a thousand short queues never shut one.
- Tenants took turns, so a late prompt of one passed the others' timely ones, and all were slightly late.
- Every tenant with a prompt in the ring claimed a share of the time. So a large tenant's streams gave way to a thousandth, while stages stood idle. That was also the pause beside a burst from 2,000 tenants.

**Fix.** A ring has [one door and one line](../../decisions/one-door-for-all-tenants.md), with the small tenants ahead. A tenant's streams keep up to a third of the ring.

**Tests.** `tests/head/test_many_tenants.py`.

**Cost.** A large tenant's fixed pool of clients is now shed along with another's flood. It keeps about its share of the prefill.
