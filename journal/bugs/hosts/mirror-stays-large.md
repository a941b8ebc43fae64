# Lowering `mirror_rows` freed nothing

Found by an independent tester, a model: `ring`, `mirror-stays-large.py`.

After an amendment to 160 rows, the standby still held 18,432.

The standby lowered its count of places but never cut the file, and the head went on giving out places beyond it. Both now drop
what lies past the limit. A file that a starting stage was given is replaced by an empty one, since cutting a mapped file would
crash that stage.

Tests: `test_a_lower_limit_frees_memory_but_cuts_no_file_that_a_stage_reads` and `test_a_lower_limit_gives_out_no_place_beyond_it`.

**Cost.** Not measured.
