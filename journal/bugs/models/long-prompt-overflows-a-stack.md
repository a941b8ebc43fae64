# A long prompt overflowed a thread's stack

Found by a model, as tester: `cache`, `long-prompt-overflows-a-thread-s-stack.py`.

With `ulimit -s unlimited`, a prompt of 88,000 tokens killed a Llama stage ten times in 130 s, and got no answer.

**Cause.** Attention kept 24 bytes for each token on the stack. With no limit, glibc gives a thread only 2 MiB.

**Fix.** Each thread has a buffer on the heap. The only other arrays on the stack whose size varies are for experts, and take 9 KiB at
most. All modules are now built with `-fstack-clash-protection`.

**Test.** `test_a_long_prompt_runs_on_threads_with_small_stacks`.

**Cost.** None: the buffer is touched only as far as the stack was.
