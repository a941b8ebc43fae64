# Requests could be silent without bound

Known limits, reproduced by an independent tester, a model: `stress`, `k20-overloaded-ring-holds-requests.py`,
`k21-streams-silent-for-minutes-after-a-loss.py` and `k22-preempted-answer-pauses-without-bound.py`.

A long prompt beside a crowd had no token for 200 s. After a loss, half of 150 streams were silent for over 120 s beside two
floods. A preempted answer waited for as long as another client's answer ran.

A head's word that it made progress kept a request alive for ever, and shares said who went next but not by when. Now:

- The gateway ends whatever has had no token for 180 s by default, counted from its arrival or its last token, whatever the rings say.
  That covers a swap's drain too. The head aims for 120 s, and the rest is for a recovery.
- A prompt that its tenant's share could not read within 120 s is refused at once.
- Each tick the head looks for started work that would end later than 80% of that, at 60% of the ring's top speed. That work is
  pressed: it leads in large steps, and other tenants keep an eighth of the prefill. In a full cache it preempts others, and is
  not preempted itself before its token.
- The forecast checked nothing for an answer that ends within the wait, so prompts were accepted that could never start. It now
  checks the prompt (`two-rings-never-refuse.py`).

Tests: `tests/head/test_silences.py` and `test_no_progress_excuses_more_than_the_longest_silence`. Two gateway tests asked for waits
with no limit, and now ask for them up to the limit.

The first version gave the eighth to tenants with nothing pressed. But a small tenant's started prompt was pressed too, at the back
of the line, and it then got nothing for a minute. The eighth now goes to all but those served in that step.

Reading the change again showed that steps which lead left another generation on the same devices no step at all, as replays always had.
Each other one now has a quarter of a step after each (`test_what_leads_in_one_generation_leaves_the_other_its_tokens`). That test
also found that a prompt in the prefill lane never came to lead, since the rounds kept feeding that lane. They now stop.

Costs: while anything is pressed, other tenants have less than their share, and streams miss their target. Answers that take turns
are computed again each time. A slow ring refuses prompts that it used to read in over two minutes, until `stall_s` is raised.
A ring that needs over three minutes to read its waiting rows again now ends the last of those streams with an error, where they used to
resume late. Only refusing most of a slow ring's work beforehand would prevent that.

The limit at the gateway, the refusal of long prompts and the turns of one token each broke something that had worked.
[bugs/admission/longest-silence-cuts-sound-requests.md](longest-silence-cuts-sound-requests.md), [bugs/admission/turns-thrash.md](turns-thrash.md) and
[bugs/admission/long-prompt-shuts-out-short-ones.md](long-prompt-shuts-out-short-ones.md) say what replaced them.
