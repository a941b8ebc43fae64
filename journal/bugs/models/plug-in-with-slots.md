# A plug-in whose slice took no new attributes no longer loaded

Found by an independent tester, a model: part `clients`, script `plug-in-with-slots-no-longer-loads.py`.

**How it showed.** A slice with `__slots__` and no `attach` failed its load with an `AttributeError`. 325b3d3 served it.

**Cause.** An earlier fix gave a plug-in's slice and tokenizer their defaults by setting attributes on them.

**Fix.** An object that lacks something is wrapped, and not changed. The tester also read that a static or class
method was called wrongly. It is now called through `super`.

**Test.** `test_a_plug_ins_slice_and_tokenizer_need_take_no_new_attribute`. Cost: one more lookup for each call.
