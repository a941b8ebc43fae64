# Quick reloads of a real model

## Problem

SmolLM2's new weights answered 7 to 9 s after `load`, where the peers take 1 to 4 s. The target is 2 s, and it is not met yet.
`bench/real_model/reload.py` measures it beside 16 streams.

## What was changed

| Change | By itself |
|---|---|
| `ml_dtypes` 0.7.0 is excluded | Its import takes 1.05 s, and 0.6.0's 0.02 s. The command, the reader and the stage each paid that in turn |
| Generations with the same tokenizer files share a tokenizer | With a vocabulary of 151,000, a gateway's `/live` waited 0.82, 1.82 and 1.43 s in three reloads. It now waits 0.08, 0.03 and 0.03 s |
| A pin's tensors are read on threads, beside the whole files' hashes, and checked as integers | Not shown: the machine was overloaded |

`Tokenizer.from_str` holds the interpreter's lock, so building a tokenizer on a thread still stops every stream. A reload that
changes those files, or a template's date, still builds one. To avoid that, tokenizing would have to move to another process, at a cost to
every request.

Threads alone first made the pin slower, 1.8 s against 1.3. `isfinite` on a narrow type seems to hold the lock too, so the check now
takes the largest bits as integers.

## What is left

The weights are hashed seven times on their way: three times by the command, in the source folder and as they are copied by
the fetch, and twice by the reader that stages them. The copy is synced before staging begins, and the last stage builds a tokenizer.
