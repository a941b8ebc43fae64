# A chat's answer began with a stray space

Found by an independent tester, a model: part `models`, script `chat-begins-with-a-space.py`.

**How it showed.** `" Yes indeed"`, where the folder's decoder gives `"Yes indeed"`.

**Cause.** Tokens are spelled one by one, so the decoder never stripped a text's start.

**Fix.** If the decoder strips that space, a new message loses it. Completions and continued messages keep it.

**Tests.** `test_a_new_message_loses_the_space_that_the_folder_s_decoder_removes`.
