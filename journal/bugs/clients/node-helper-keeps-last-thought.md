# OpenAI's stream helper for Node kept only the last piece of the thinking

Found by an independent tester, a model: part `clients`, script `node-helper-keeps-last-thought.py`.

**Cause.** The helper overwrites each field of a delta that it does not know.

**Fix.** It names itself in `X-Stainless-Helper-Method`, and takes a choice's `message` in place of what it has gathered. So for it
alone, the first chunk after thinking also has the message so far. The deltas add up as before.

**Weighed.** One delta with all the thinking would stop it from streaming. Deltas that repeat it would break listeners that join them.

**Test.** `test_the_stream_helper_for_node_gathers_all_the_thinking`, on real processes.

**Cost.** The gateway keeps such a stream's thinking until its end, and sends it once more.
