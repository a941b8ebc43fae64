# Requests with several choices were missing from the token gap metric

Found by a reviewer, a model, and listed as a known issue.

**How it showed.** `vllm:inter_token_latency_seconds` had no sample from a request with `n` above 1, or with a list of prompts.

**Cause.** Such a request's tokens come in rounds, so the time since the request's last token is no gap, and the gateway took none.

**Fix.** The gateway times each choice from its own last token.

**Tests.** `test_several_choices_count_in_the_token_gap_metric`.

**Cost.** None for other requests.
