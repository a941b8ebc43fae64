# A late resend's rows counted twice

It was a stated limit of 0.8.0, which a review by a model listed as a bug.

**How it showed.** After a full ledger disk, or through a gateway whose gap had been accepted, a resend outlived its
details. Its tokens were dropped with a gap, but its rows were booked again.

**Cause.** A row does not say when its request was born. Only the delivery does, and dropping that left no trace.

**Fix.** Such a delivery marks the request's new details, and all their rows are repeats from then on.

**Tests.** `test_a_late_resend_through_a_gateway_that_was_written_off_is_a_gap`,
`test_a_full_ledger_deletes_details_that_it_cannot_have_confirmed`.

**Options that were not built.** A gateway that has not heard the horizon lately could refuse old resends. That would
end the resuming of long streams during a loader's outage, and could not take back a resend that a full ledger has yet
to book.

**Cost.** The gap stayed, since the resend may have got more tokens than the first sending. See [what became of that](late-resend-added-nothing.md).
