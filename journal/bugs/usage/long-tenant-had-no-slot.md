# A long tenant's long list had no room in a gateway's memory file

It was a known issue of 0.9.0.

**How it showed.** A killed gateway left a gap.

**Cause.** A slot had 1 KiB, and a delivery may have 2.

**Fix.** A slot has 4 KiB, and the file says so. One that 0.8.0 left is still read.

**Tests.** `test_the_largest_deliveries_are_read_back`, `test_the_counts_that_a_gateway_of_0_8_0_left_are_read`.

**Cost.** 3 KiB more of `/dev/shm` for each stream.
