# A final period left before any node had stored its mark

It was a stated limit of 0.8.0, which a review by a model listed as a bug.

**How it showed.** It was found by reading. A store that went back within about 2 s of an export could lose that period
with no halt.

**Cause.** The loader sent the mark and did not wait, and nodes write marks 2 s apart.

**Fix.** A complete report with `--until` waits until half of the enrolled nodes have stored the mark.
Any majority then has one. A node that is asked writes at once.

**Test.** `test_no_period_is_final_until_half_of_the_nodes_have_stored_its_mark`.

**A minority.** At first, all nodes in touch sufficed if they were fewer than half. A reviewer, a model, found the hole by reading, and
`audit/minority-witnesses-an-export.py` showed it: with only the gateway as a witness, a snapshot lost a final period and nothing halted.
Half are now always needed, as `test_a_minority_makes_no_period_final_until_the_others_are_forgotten` shows. So the last bill of a stopped
cluster is refused until its nodes are started or forgotten, as is one with accepted gaps for most nodes. A refusal beats a wrong bill.

**Cost.** One sync on each node for each export. It fails after 8 s if too few disks take the mark.
