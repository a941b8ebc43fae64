# A call's closing tag in `stop_token_ids` cut an `enum` that spelled it

Listed as a known issue, with no test, after closing tags were allowed as stop tokens.

**How it showed.** With a strict tool whose `enum` had `</tool_call>`, the answer ended within that string.

**Cause.** The sampler took a call for whole wherever the grammar allowed the closing tag but not the opening one.

**Fix.** It also requires that the answer ends with a call's whole JSON. Within a string the model must spell the tag in pieces.

**Test.** `test_a_closing_tag_as_a_stop_token_cuts_no_enum_that_spells_it`.

**Cost.** A session with such a grammar keeps its answer's text.
