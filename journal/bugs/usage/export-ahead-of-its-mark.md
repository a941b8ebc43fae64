# A final period left before any node had stored its mark

It was a stated limit of 0.8.0, which a review by a model listed as a bug.

**How it showed.** It was found by reading. A store that went back within about 2 s of an export could lose that period
with no halt.

**Cause.** The loader sent the mark and did not wait, and nodes write marks 2 s apart.

**Fix.** A complete report with `--until` waits until half of the enrolled nodes have stored the mark, or all that are
in touch if those are fewer. Any majority then has one. A node that is asked writes at once.

**Test.** `test_no_period_is_final_until_half_of_the_nodes_have_stored_its_mark`.

**Options that were not built.** Always demanding half would refuse the last bill of a cluster whose hosts have been
stopped.

**Cost.** One sync on each node for each export. It fails after 8 s if too few disks take the mark.
