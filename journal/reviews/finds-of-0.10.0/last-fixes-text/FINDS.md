# Finds: the last fixes, text and sources (1f816001)

"Before" is the checkout `t-clients`. Paths are under `src/ringserve/`. `PORTS=low-high` limits the ports of `rig.py`.

## 1. A damaged download is pinned and served if the first `load` was interrupted (`damaged-download-is-pinned-by-the-next-try.py`)

- **Promise:** W2, and the changelog's "one that is damaged on its way from a bucket is not pinned". One damaged transfer, and Ctrl-C or an outage.
- **Shows:** one bit of shard 1 flips on its way from a sound bucket with MD5 ETags. The `load` ends before shard 2 is in, by Ctrl-C or (`--outage`) by 503s.
  The next `load` exits 0, and its answers are not the bucket's. If the damage is a block of zeros, the sound bucket is refused instead.
  Uninterrupted, the damage is caught and the next `load` is right.
- **Cause:** `_is_current` (`backends/download.py`) takes every file in `_reused` for sound. But `_copy` writes the receipt before anything has compared the bytes with the ETag.
  By the code, a cache from an earlier version is trusted too.
- **Fix:** put `checked` in the receipt once `_is_current` has passed, and skip the comparison only then.
- **Before:** shows too.

## 2. A chat that is cut in its thinking, and sent back as it came, still gets its thought as content (`dropped-reasoning-still-loses-its-tag.py`)

- **Promise:** A12 and A11. No fault. It is the bug that 1f816001 mends, in the form that `/v1/chat/completions` itself returns.
- **Shows:** the template opens `<think>` and drops past thinking, like R1's and Olmo's. The cut message has `reasoning_content` and an empty `content`.
  With `continue_final_message`, the answer's `content` is `Maybe it is 7. No, 12.</think>It is 12.` As a `thinking` part it goes on rightly.
  The model is scripted to think whatever its prompt ends with, as that fix assumes.
  In process, the real templates of R1 and Olmo also lose the tag for a `thinking` block followed by an empty text block.
- **Cause:** `_as_new_turn` (`backends/text/template.py`) needs `begun_thought`, which only a last `thinking` part sets.
  `reasoning_content` "counts as finished", but the template drops it, so the prompt has neither tag.
- **Fix:** begin afresh whenever the continued text is empty and the new turn's prompt only adds the tag.
- **Before:** shows too.

## 3. If the other gateway restarts after its 429, both transports again wait for the hung one (`restart-after-a-429-ends-the-asking.py`)

- **Promise:** F15, loosely, and the changelog's "ask again after a 429 while a stopping gateway hangs". A hung gateway, a full tenant and a restart. Minor. This was another tester's lead.
- **Shows:** gw2 gives 429s, and is restarted. It is never asked again, and the caller gets a connection error at its own timeout (90 s here).
  With no restart it is answered after 42 s. `--node` shows the same.
- **Cause:** `_send_beside` (`client/transport.py`) and `beside` (`examples/resuming.mjs`) repeat only on a 429. One refused connection ends them.
- **Fix:** while the first try is open, also repeat after a broken connection or a 503.
- **Before:** hangs too, even with no restart.

## What held

Nothing was found that plain use makes worse than before.

- A file that one of two mirrors lacks was refused in 40 of 40 runs, with mirrors taken by request or by connection.
- A keeper that restarted at nice 13 beside a busy loop was not replaced, and the reload passed. So did a first load whose imports stalled for 45 s.
- In process, about 3,800 prompts under the real thinking templates were compared with before. The differences that were read are those that the fix intends.
- No fix of second thinking blocks landed: 0cd26a8e only records why.

## Leads

- Seen once: a stage crashed while its parked process waited 50 s for a disk. That process was killed, and the stage then "read its weights", where before
  "its memory was kept". Recovery took 1 s after the thaw in both, but a large model would be read again.
- Read: for Mistral, a continued text that only mentions `[TOOL_CALLS]` makes any later call finish with `length`.
- Read: after a 429 the transports ask every 2 s, whatever `Retry-After` says.
- Only read: the half-upload check behind mirrors, and calls after a continued call. Not run: GCS, KMS ETags.
