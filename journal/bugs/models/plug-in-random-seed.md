# A plug-in's tokenizer passed its trial and then ended the gateway

Found by an independent tester, a model, in the part `clients`: `plug-in-tokenizer-passes-trial-then-fails.py`.

It lacked `random_seed`, which is read only for a request with no seed, and the trial always sends one. That
attribute now has a default, as the tokenizer's other two have.
`test_a_plug_ins_tokenizer_needs_no_random_seed_and_may_give_any_integers` shows it. The fix cost nothing.
