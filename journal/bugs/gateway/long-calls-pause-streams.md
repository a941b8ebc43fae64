# A new tokenizer, or a body with very many values, pauses a gateway's streams (open)

The models that measured [reloads](../../decisions/quick-reloads.md) and [sizes](../../decisions/sizes.md) recorded both.

**Cause.** Each runs on a thread, but makes single calls into C that hold the interpreter's lock. In processor time, the longest took 0.28 s for a tokenizer with 150,000 words and no merges.
It took 0.11 to 0.16 s for five bodies with 250,000 values: in `metadata`, in nested lists, in a tool, at the top and in a template's variables.

**Not tried.** Only a second process ends both. It would have to keep each tokenizer and each parsed body, since reading a large result back holds the lock too.

**Tests.** `test_loading_a_large_tokenizer_pauses_no_stream` and `test_a_body_with_very_many_values_pauses_no_stream` are expected to fail. They read the worker's processor time between two turns of another thread.
A busy machine only adds to that, so it cannot make them pass.
