# A loader exited when its ledger's process died, and `up` left a store's member down

The first was found by an independent checker, a model. Both were known issues.

**Cause.** Each counted on systemd.

**Fix.** The loader starts another ledger after a second, in a fresh interpreter, and keeps its lead. `up` starts a member again whose
program failed or hung. A member that was itself stopped or killed stays down, like any node of `up`, so that faults can be tried.

**Tests.** `test_a_ledger_is_started_again_by_its_loader_and_ends_with_it` and `test_a_member_whose_program_dies_is_started_again`.
