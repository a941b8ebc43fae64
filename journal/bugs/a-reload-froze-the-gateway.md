# Each reload froze the gateway

With a vocabulary of 151,000, `/live` waited 0.82, 1.82 and 1.43 s in three reloads that changed only the weights.
`Tokenizer.from_str` holds the interpreter's lock, so building a tokenizer on a thread still stops every stream.

Generations with the same tokenizer files now share one tokenizer. The same three reloads took `/live` to 0.08, 0.03 and 0.03 s,
on the same busy machine. A reload that changes those files, or a template's date, still builds one. To avoid that, tokenizing
would have to move to another process, at a cost to every request.
