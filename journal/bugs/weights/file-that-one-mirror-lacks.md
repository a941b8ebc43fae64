# A file that one mirror lacked was left out of the model

A lead of an independent tester, a model: part `last-clients`.

**How it showed.** One mirror lacked `chat_template.jinja`, and the command pinned the model without it.

**Cause.** A missing file was asked for twice, and both requests could reach that mirror.

**Fix.** Outside a bucket it gets the same 16 further looks as a file that is there. If any finds it, the source is refused.

**Test.** `test_a_file_that_one_mirror_lacks_is_not_left_out`.

**Cost.** 16 more `HEAD` requests for each usual file that a model lacks.
