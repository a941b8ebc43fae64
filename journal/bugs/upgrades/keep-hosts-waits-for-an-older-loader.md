# `load --keep-hosts` waited for ever for a loader of an earlier release

A lead of an independent tester, a model (`operator`). Such a loader hangs up on the question for today's hosts, and `load` waits for
a loader without limit. It now gives up after ten hang-ups on that question, and says to upgrade loaders first.

`test_a_patient_client_gives_up_on_such_a_loader` shows it, with a stand-in for the link.

The cost of the fix was not measured.
