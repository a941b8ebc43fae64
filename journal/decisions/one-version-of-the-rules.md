# One version of the rules

## Problem

A generation's answers must not change, so 0.7.0 kept five versions of its grammars, prompts and rotary
rates, in over 30 branches. Old grammars let invalid text through, so their answers were checked a second
time at the gateway, and could end in `model_error`. Four known issues about answers mentioned an earlier release.
The version hid in three places: the arithmetic's text, a suffix on the digest of `config.json`, and a
suffix on a plug-in's arithmetic.

## Decision

`Pin.rules` holds one number, and nodes refuse any other. `registry.renewed` gives the same weights a
current pin, and the loader loads that as a new generation. An answer still never changes within a generation.

| Option | Verdict |
|---|---|
| Keep the branches | Each fix to a schema or a template would add a sixth and a seventh version |
| Refuse an old pin, and ask for a `load` | An upgrade would be an outage until a person acts |
| Pin the folder again at the upgrade | The loader may not have the files, and they may have changed since |
| Rewrite the pin, with no files | Chosen. Every digest stays, so hosts prove the same bytes as before |

The stand-in has no template, grammar or calls, so its pins are always current. Any plug-in's pin is renewed,
because a pin of 0.6.0 does not say whether its plug-in took schemas.

## What it costs

The guess was that only the version's number would have to change. That holds for 0.7.0, whose renewed pin equals a
fresh one. But the arithmetic ends in a probe, a digest of what a tiny model computes, and that includes the
rotary table. The releases up to 0.6.0 rounded the rates differently: for the test's folder their probe is
`187b824b824e`, and today's is `80f82723e1ab`. No function of the pin gives the new one.

Keeping the old rates only to check the old probe would keep old arithmetic. So such a pin loses its probe, and names
only the engine. The next `load` has a probe again. On that folder, the renewed pins of five releases all give
the 30 sampled tokens that 0.4.0 recorded.

`ringserve up` remembers a digest of the plan and pin that it last loaded, so that it does not undo later loads. It
now takes the old pin from the journal, and no longer computes every pin that earlier releases might have made. If the journal
has dropped that load, `up` loads its plan once more, and says so.
