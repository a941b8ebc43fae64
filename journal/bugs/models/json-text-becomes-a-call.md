# JSON that named a tool became a call

Found by an independent tester, a model: part `models`, script `json-text-becomes-a-call.py`.

**How it showed.** `{"name": "reboot", "advice": "never run this"}` came back as a call.

**Cause.** With no marker, a tool's name was enough. After a call, any brace began another, also outside the tags.

**Fix.** The parser tracks which frames are open. With no marker, an object must have just a name and parameters.
The same state had swallowed a `,`, `;` or `]` that began the next text, and the white space between two texts around a call. Those are now kept.

**Tests.** `test_just_the_calls_that_were_made_are_returned_and_all_else_is_text`. `tests/api/test_text_on_a_ring.py` has it on real processes.

**Cost.** A call in Llama's format is streamed only once it is whole, since its last key may show that it is none.
