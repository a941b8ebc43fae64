# A completion id names its load

The problem: copy a whole cluster's folder, load and serve, put the copy back, and load other weights.
Nothing remembers the first load, so its generation's number is used again. A resend by id then got
the same id with other text. No counter can prevent this, since every copy of it went back in time.

| Option | Verdict |
|---|---|
| Mix the load's random id into the id's input hash | The id keeps its length, but a resend could not tell another body (422) from another load (410), and usage could no longer find the request from its id |
| Put a digest of the weights in the id | Two loads of the same weights could answer for each other, but a template's date also shapes the answer |
| **Append the load's random id** | 16 more characters. The fence compares the same number |

Idempotency keys store the load's id too. A key that was stored without one is honoured only by a load
that was saved before the key was bound. Both times are the loader's, and a clock that was set back
makes that a refusal, except if it went back across both a restore and the later load. An id with no
load in it proves nothing, and gets 410.

## The trial that a load must pass

A probe shows that stages compute. It passed when no gateway could dial the head, and when the template
raised on every chat. So each gateway now sends a chat of its own through the code that clients use.

We wanted to judge the answer's text, and could not: a tiny random model's answers repeat and ignore
the prompt just as a ruined checkpoint's do. Logits tell the two apart, so the last stage refuses
those that are not finite, or all equal. The gateway checks what only it can see: that the template
renders a first and a later turn, and that the user's words change the tokens. The trial has no system
message, because some sound templates refuse that role.
