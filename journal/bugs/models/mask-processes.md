# Mask processes outlived their answers, and a killed one blamed the schema

An independent tester, which is a model, found this (`models`, `ended-answers-keep-their-processes.py` and `killed-mask-process-blames-the-schema.py`).

After 200 answers had ended by `max_tokens`, an idle stage had 202 children with 400 MiB, since a stage is not told
of an answer that the head ends. And when such a process was killed, its answer failed as too costly, since any end
was taken for a limit.

One rule mends both: an answer whose process has gone resumes in a new one. So a stage can end the process of an answer
that has had no token for a while ([how long](pause-replays-schema-streams.md)). A gateway also tries a schema once more if its process ended before the limit on time.

Tests: `test_an_answer_outlives_its_processes`, `test_the_process_of_an_answer_that_was_cut_off_goes_while_others_run` and
`test_a_gateways_work_on_a_schema_outlives_a_killed_process`. Cost: a stream that rests for that long runs up to a block of
rows again, and a gateway works twice on a schema that passes its limit on memory or depth.
