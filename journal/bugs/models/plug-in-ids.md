# A plug-in's 64-bit ids changed the prompt

Found by an independent tester, a model, in the part `clients`: `plug-in-ids-change-the-prompt.py`.

The ring's answer differed from the reference's. A gateway sent the array's bytes, and the head read them as 32-bit
ids. Ids are now converted where a prompt is tokenized.
`test_a_plug_ins_tokenizer_needs_no_random_seed_and_may_give_any_integers` shows it. The fix cost nothing.
