# After two losses, prompts were refused just before their turn

Found by a model whose change to the timing of prefill made `test_new_requests_are_good_again_soon_after_a_second_loss` fail.
Without that change, the same scene failed on five seeds of eight.

**How it showed.** Prompts that had waited 36 s behind two rounds of replays were refused. The next ones started 2 s later, and the limit is 60.

**Cause.** A prompt is judged again after 36 s. One whose tenant is slowed counted as never starting, even if only that tenant's replays slowed it.

**Fix.** Behind its tenant's replays, a prompt is judged by the rows ahead of it, which include theirs.

**Test.** That test, unchanged. The scene now refuses no waiting prompt on any of the eight seeds. On one, the door refuses new arrivals after the second loss.

**Cost.** None was measured.
