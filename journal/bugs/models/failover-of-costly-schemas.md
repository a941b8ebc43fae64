# A failover could end begun answers under costly schemas

An independent tester, a model, read this from the code in the part `clients`. It had no script. I reproduced it on the
stage's own `Grammars`, with a compiler that I held back, and not on processes.

**How it showed.** An answer that had begun ended in `model_error`: "the last stage has too many costly schemas to compile".

**Cause.** A new last stage compiles every running answer's grammar again, costly ones two at a time. One that had waited for 30 s
was refused, which was meant for new requests.

**Fix.** A grammar that a begun answer waits for keeps its place in the line.

**Test.** `test_a_begun_answer_waits_for_its_costly_grammar_however_many_are_before_it`.

**Cost.** Such a stream pauses until its grammar is compiled, within the gateway's limit on silence. A new request with the same schema waits with it.
