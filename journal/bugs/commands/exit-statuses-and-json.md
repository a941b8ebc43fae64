# Exit statuses, `--json` after Ctrl-C and `check` on a host departed from the manual

Found by an independent tester, a model: part `operator`, script `exit-statuses-and-json.py`.

**How it showed.** Six wrong options exited 1. After Ctrl-C, `load --json` printed nothing though a generation was
saved. `check` of a valid plan failed in a folder with no operator's credential.

**Cause.** A wrong option that argparse did not catch raised the same error as any failure. Ctrl-C left before the
JSON was printed. `check` excused only a loader that did not answer.

**Fix.** `OptionError` exits 2, and so does any error that an option's type raises. Ctrl-C prints what is known.
`check` says that it could not compare.

**Test.** `test_a_wrong_option_exits_2`, `test_after_ctrl_c_the_json_names_the_generation_that_was_saved`,
`test_check_needs_no_operators_credential`, and for `usage`, `test_a_mistake_is_named`.

**Cost.** Scripts that took 1 for such a mistake now see 2, as the manual always said.
