# A continued message did not go on thinking

Found by independent testers, which are models. The cut after a late tag is a lead of the part `fixes-text`.

**How it showed.** A message that ended in its `thinking` block was answered as if the thought were finished. After `Well.<think>`
the thinking came back as content, and after a cut within `</think>` the answer came back as thinking.

**Cause.** The template closed the block. The reader judged the continued text alone, though a late tag is settled by what follows it.

**Fix.** A last block of thinking stays open, after the prompt that it first had. The reader starts with any unsettled tag at the
text's end as held text, and does not send it again (`Thinking.lead`). A chat's `reasoning_content` is still the template's to close:
programs pass it to get an answer from a thought.

**Tests.** `test_a_message_that_is_cut_within_a_tag_goes_on_with_nothing_lost_or_repeated`,
`test_a_message_that_was_cut_in_its_thinking_block_goes_on_thinking`, and on real processes
`test_thinking_goes_on_from_the_block_in_which_it_was_cut`. That one showed that `/v1/messages` also lost the order of its blocks.

**Cost.** The rules are now of version 8. A model that was cut just after its closing tag has to write that again.
