# A pattern's dot and white space were Python's

Found by an independent tester, a model, in the part `models`: `pattern-dot-takes-carriage-return.py`.

`"one\rtwo"` passed `^.+$`. Classes were expanded by the `regex` module, whose dot and `\s` differ from JavaScript's.
Both are now spelled out. Matching a named key against `patternProperties` had the same fault, and also let `$` match
before a newline. It now shares the translation.

Test: `test_a_pattern_means_what_it_does_in_javascript`. It cost only a rise of `RULES`.
