# Thinking is decided by position, again

## The problem

[An earlier decision](answer-events.md) put thinking at the answer's start. Later fixes added guesses: a tag after up to 256
characters of whole sentences opened thinking if a capital followed it, a bare closing tag ended a past thought if it
followed a full stop, and a tag in quotes or between words opened nothing. Three known issues listed the cases that these
missed. A mention of a tag is the same tokens as the tag, so each guess hid or dropped some answer's text.

## The rule

Thinking is one block at the answer's start, which the first closing tag ends. All else is content. `think_tags.py` and the
parser's state for text before a block are gone.

A continued thought that cannot be put at that position gets a 400. That is so if text comes before it, or if the model's
files declare no tags. The second case was dropped in silence.

## Calls after a later tag

| Option | Verdict |
|---|---|
| A later tag is plain text, so every call after it is made | The simplest. But a model that drafts `delete_rows` in a second block, and rejects it, would have it run |
| No call is made after a later tag | An agent that says "I will search for `<think>`" could never call its tool |
| **Calls wait, and are made only if the tag stays open and the model ends its answer with them** | Chosen. It needs only positions |

The cost: a mention, then a call, then more prose gives the call back as content. So does a mention before a call that a stop
string ends. The first version reported `stop` for these, which a random test showed to be a call lost in silence. They now
finish with `length`, as any unfit call does.

No real thinking model was run. The tests use scripted models and publishers' templates.

## Two more definitions

A cut stream cannot be made visible behind two proxies that speak HTTP/1.0, so a stream is complete only with its final
event. Refusing HTTP/1.0 would have broken nginx's default. The chunks that nginx reads in HTTP/1.0, and the mark that makes
the Python clients raise, both stay.

A schema allows some spelling of each value. A mask that took every spelling would let `0.000…` run for ever.

## A gateway's first real model

Its first load of a Llama model stopped a gateway for 1.2 to 2.4 s. A sampling thread found the cause: importing `ml_dtypes`
holds the interpreter's lock for 0.72 to 0.77 s, on a quiet core. Importing it at start-up would have slowed every restart.
A gateway reads no tensor, so the import now waits for the first one. The longest wait for `/live` during a first load fell
from 1.02–1.33 s to 0.01–0.02 s, in three alternating runs of each. The first version missed that a restarted stage names
the types of its kept weights before it reads any tensor, which a test of kept caches caught.
