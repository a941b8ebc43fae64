# Grammars, penalties and tool calls, bit for bit

## Problem

Stages kept no sessions: a token depended on its row, the seed and the position. Penalties need the
answer so far, and a grammar needs a parser's state. Both must come out the same after a cache hit, a
rewind or a failover, and plain requests must not pay for them.

## Where the state comes from

| Option | Cost | Verdict |
|---|---|---|
| The head or gateway sends a mask with each row | 6 KB a token at 49,152 ids, and 19 KB at Qwen's size, on every link. The head would need the tokenizer | Not built |
| The head sends the options and all tokens so far with each new attempt | Up to 512 KB an attempt, so a batch's size has no useful bound | Not built |
| The head sends only the options, and the last stage reads the tokens from its own cache | 4 bytes a cache row, and at most 32 KiB once an attempt | **Chosen** |

Every stage already sees each row's token and its link to the row before, so the history is a walk up
the block tree, shared prefixes included. Head and agents move opaque bytes. Log probabilities ride
back inside the token's text, so no message changed for them.

Rows that need options carry a flag. Without it, a lost attachment would have given a plain answer in
silence. With it, the request fails by name. That caught a mistake of mine: a session's state
goes when another row names its seat, and the head's probes name seat 0 without holding it. So after a
link reset, one answer could end in an error. Only the test with resets on real processes showed it.

## Compiling

I had expected llguidance to compile any schema in a few milliseconds, and first planned to do it in
the step. A schema of 2,000 bounded strings (94 KB) took 0.4 s. How long the last stage's step is held
by a new schema (`experiments/grammar_compile.py`, on a busy machine):

| Fields | Waiting for the compiler | Compiling beside the step, waiting 5 ms |
|---|---|---|
| 5 | 3.9 ms | 5.5 ms |
| 100 | 7.9 ms | 5.7 ms |
| 1,000 | 119 ms | 5.8 ms |

So the stage compiles in a thread, and answers "not yet" in place of a token. The gateway replays the
request a quarter of a second later, which needed no new message. With a wait of 5 ms, even small
schemas often paid that quarter second, so the wait is 15 ms. A handshake before the prompt would save
the replay, but would put a new state in the head, the agent and the stage.

The gateway compiles each new schema too, against 256 byte tokens, so that a bad one is a 400 before
any row runs. That is as slow as with the real vocabulary (0.40 s and 0.42 s), and releases the
interpreter lock. Building the real vocabulary holds the lock for 0.16 s, so only the last stage does
that, while it loads.

llguidance's bound on one mask's work depends on what its lexer has cached. So a pattern near that
bound may fail in one attempt and pass in another. It cannot give another token.

## Masks without forcing

By default llguidance allows only the canonical token where the next bytes are forced. That is turned
off. A token is then allowed exactly when its bytes fit, so an answer that was right without the schema
is the same with it. I did not measure whether forcing gives better answers.

White space between JSON's parts is bounded, since a model can otherwise write it for ever. That does
not stop SmolLM2 from repeating keys in JSON mode, which only `max_tokens` ends.

## Tool calls

Under `auto` the model is free unless a tool is `strict`, as in vLLM. One parser then serves whole and
streamed answers. It reads characters and never tokens, and a property test divides texts at random.
The format is found by rendering a call through the template, so there is no parser to choose. A
call's id comes from the prompt and the seed, so a resend and the reference give the same one.

## Log probabilities

numpy's `exp` differs between processors, and adding it to the arithmetic's fingerprint would have
refused every stored pin. The sum uses the sampler's table of weights and a short series, and is
within 0.000001 of float64.

## What a plain request pays

On a busy machine, against 0.4.0: parsing takes 11 µs where it took 6 for one message, and 59 where it
took 19 for 21, because every field is now checked. A streamed event takes 0.3 µs in both. Plain
batches have no attachment. The sampler's time for one token, with 49,152 ids: plain 0.77 ms, `top_k`
0.78, `min_p` 0.75, the penalties 0.95, a schema 1.2, and log probabilities 1.8.
