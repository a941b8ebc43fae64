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

## Where the time goes

On a machine that was fully loaded by other work, three reloads answered after 4.1, 4.9 and 3.8 s:

| Phase | Seconds | Of which |
|---|---|---|
| The command pins the folder | 1.1 to 1.2 | Imports 0.35, the tokenizer's proof 0.2, three hashes of 269 MB 0.6 |
| Each host copies its share and syncs it | 0.75 | |
| Each host stages its share | 1.0 to 1.5 | Asking how much memory is free, for each of 380 pieces: 0.4 |
| The stages start | 0.4 | The last one's vocabulary 0.2 |
| The probe, the trial and the first answer, beside 16 streams | 0.6 | |

The reader now asks once in 16 MiB, and reads the embedding and the output head beside the layers. By itself, in three alternating runs on that machine,
staging the second half took 0.53, 0.69 and 0.77 s, where it had taken 1.21, 1.13 and 1.11.

**The limit is about 1.3 s, by estimate:** one start of Python, one hash and one synced copy of the file, one vocabulary, and three trips round a busy ring. What stands in the way of 2 s is that the five phases
run in turn. Staging from the operator's folder while the copy is made would save 0.75 s, but a generation would then serve before its weights were safe from that folder's deletion.
Proving the tokenizer beside the hashes would save 0.2 s, and make a large model's broken template wait minutes for its error. Neither was built.

With that change, on the same Xeon when idle and with no stolen time, five reloads answered after 3.0, 5.2, 3.2, 3.1 and 3.0 s. Pinning took 1.0 s, copying and staging 1.0 to 1.3, and placing 0.7.
In the slow one, placing took 1.8 s, for a reason that we did not trace.
