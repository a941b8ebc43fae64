# A lost journal gave a complete report without the runs that it had known

A known limit, which an independent tester, a model, reproduced (`bills`, `k5-lost-journal-forgets-runs.py`).

**How it showed.** One gateway was stopped, others joined and served, and the loader's disk was lost. With only the
first gateway back, the report was complete with 0 of 20 answers.

**Cause.** Any gateway older than the loss counted as knowing every run, however long it had been away.

**Fix.** A lost or restored journal leaves a made-up run, which stands for those that nobody remembers. It is booked only
as far as some node that is older than the loss kept running. It lives in the journal, so a second loss of the ledger keeps it.

**Test.** `test_a_lost_journal_is_a_gap_unless_a_node_ran_all_the_while`.

**Cost.** After the loss or restore of the loader's disk with every node stopped, reports need one `--accept`.
