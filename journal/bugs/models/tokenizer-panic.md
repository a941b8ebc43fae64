# A panic in the tokenizer ended the gateway

Found by an independent tester, a model, in the part `models`: `tokenizer-panic-kills-gateway.py`.

With two added white-space tokens that strip their neighbours, one short text made `tokenizers` panic. The request got no
reply, or the gateway exited. Python sees a panic in Rust as a `BaseException`, and the guards caught `Exception`. They
now catch both, so the request gets 500 `internal_error`. `test_a_panic_of_the_tokenizer_is_an_internal_error` shows it.
The fix cost nothing.
