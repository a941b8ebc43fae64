# `batch` mixed two inputs, deleted a saved answer, and lost a line's id

Found by independent testers, all models: `batch-mixes-an-input-that-is-rewritten.py`, `batch-deletes-a-saved-answer.py` and
`batch-error-loses-its-custom-id.py`.

**Invariant.** Exit status 0 means that every line of the input, as it was at the start, has its own output under its `custom_id`.

| How it showed | Cause | Fix |
|---|---|---|
| An input that was rewritten in place gave 135 of its 600 lines, 265 of the new file's, and one spliced prompt | The input was digested once, and read again unchecked. Nothing compared `done` with `total` | Each line's hash is kept, and the run stops at the first that differs, after its lines in flight. The file is opened once |
| An output that was renamed or emptied during the run went unnoticed (by the code) | Nothing looked | Its path and size are checked before each write and at the end |
| An output with no last line break lost its last answer | Any such line passed for half written | It is cut only if it is not JSON. Blank lines, a byte order mark and Python's spacing are read too |
| A line with `NaN` got an error with a null `custom_id` | The id's decoder validates the whole line | The id of a bad line is looked for before and after its body, also in a line of over 4 MiB |
| `splitlines()` broke the output (a lead) | U+2028, U+2029 and U+0085 were written raw | They are escaped |

**Tests.** In `tests/cli/test_batch.py`: `test_no_line_is_sent_that_the_input_lacked_at_the_start`, `test_an_output_that_is_replaced_during_the_run_stops_it`,
`test_an_output_that_a_user_has_filtered_keeps_every_answer` and `test_a_bad_line_is_named_and_spoils_no_other`.

The second script gets its error line by naming a model that is not loaded, and such a file is now refused. So its scene is set anew in the
third test. With an invalid `max_tokens` as its bad line, the script passes, as the other two do unchanged.

**Cost.** Every line is parsed twice, and takes about 30 more bytes in the temporary database.
