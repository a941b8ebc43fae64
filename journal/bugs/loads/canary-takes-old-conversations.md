# A canary took conversations that were under way

Independent testers, which are models, found it (`record`: `canary-takes-old-conversations.py`): 18 of 40
moved.

**Cause.** The draw looked only at the conversation's hash.

**Fix.** A later turn whose home is on a generation that is no canary is not drawn. One whose home the gateway
has forgotten still is.

**Test.** `test_a_canary_takes_no_conversation_that_is_under_way`.

**Cost.** Not measured.
