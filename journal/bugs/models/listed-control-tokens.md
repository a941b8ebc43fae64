# A folder's list of control tokens was ignored

Found by an independent tester, a model, in the part `models`: `listed-control-tokens-are-ignored.py`.

A user's `<tool_call>` became that token though the folder guarded it. `chat_control_tokens` and
`sanitize_control_tokens` were listed as harmless, and never read. They are now read as `transformers` reads them,
and a list also counts without the switch.

Test: `test_the_tokens_that_a_folder_guards_stay_text_as_in_transformers`. Cost: a generation that is already loaded
has answered such chats in the old way, so it refuses them until the plan is loaded again.
