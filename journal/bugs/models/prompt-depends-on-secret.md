# A prompt could depend on the gateway's random secret

An independent tester, a model, suspected this in the part `clients`. It had no script.

A control token that a chat spelled was replaced by a random mark while the template ran. A template that cut the
text or changed its case left that mark in the prompt, so each gateway had another. The mark needs no secrecy, since
it only ever turns into plain text, and is now a constant that is found in either case.
`test_a_template_that_edits_a_spelled_token_gives_one_prompt_on_every_gateway` shows it. A template that cuts within
the mark still leaves some of its digits, the same ones everywhere.

**Cost.** Not measured.
