# A drain cut the answers of a gateway that was cut off from the loader

**Found** in the manual's own limits.

**How it showed.** After 180 s of a drain, such a gateway's answers ended in an error, though they made progress.

**Cause.** The gateway did not know of the drain, and could have kept the ring busy for ever. Only a deadline could
end that.

**Fix.** The head [closes itself](idle-ring-takes-requests.md) to that gateway's new requests after 170 s at the
latest. The deadline no longer applies to a head that says so, and its answers finish like any others.

**Tests.** `test_a_closed_head_finishes_a_silent_gateway_s_answers_however_long_they_are` and
`test_a_busy_head_closes_before_the_loader_would_cut_its_answers`, both on the cores. It was not run on real processes.

**Cost.** Such a drain lasts as long as its longest answer. The deadline stays for a head that the loader cannot hear
either, or that runs an older release.
