"""Turns what a request demands of its answer into a grammar, in llguidance's Lark dialect.

A mask cannot refuse an answer. Where it forbids what the model meant to write, the model writes
something else, and that is still valid. So the grammar takes the usual ways to write a value: with
any escapes, with its keys in any order, and with an exponent. llguidance's own translation of
schemas does none of these, which is why this package exists.

The promise is that whatever a grammar takes is valid, and not that it takes every valid spelling.
Change this package only to keep that promise, since each change raises `features.RULES`.

`answers` is the way in. `schemas` reads a schema, and `values` writes the rules for it.
"""
