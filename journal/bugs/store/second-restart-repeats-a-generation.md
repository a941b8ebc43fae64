# A second restart of the loader cancelled the jump in numbers

Found by an independent tester, a model: part `fixes-store`, script `second-restart-repeats-a-generation.py`. Two sets of weights
answered as generation 2.

**Cause.** A loader journals a node's process while it awaits marks. The next leader took that process for one that had run on
through the restore.

**Fix.** A process counts only if it holds an assignment from after it was journaled. A loader that is in doubt sends none.

**Tests.** `test_a_second_restart_of_a_loader_in_doubt_changes_no_number`, and
`test_numbers_jump_after_a_reboot_though_the_loader_restarts_as_it_awaits_marks` on real processes.

**What is left.** The script puts its snapshot back with no reboot. [The jump for that was undone](checksum-restore-goes-unnoticed.md),
so the script and its control both show that known issue.
