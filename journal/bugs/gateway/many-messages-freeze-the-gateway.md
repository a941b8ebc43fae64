# Chats of many short messages froze the gateway

Independent testers, which are models, found it (`clients`: `many-messages-stall-gateway.py`): another tenant
waited 19 to 25 s.

**Cause.** A message counted as its length, whatever the template added, so these were tokenized on the event
loop. Nothing bounded such work in one turn of the loop.

**Fix.** A message counts 64 characters more. Once a turn has spent 20 ms on new requests, the rest go to the
pool, where tenants take turns.

**Test.** `test_a_chat_of_many_short_messages_is_tokenized_away_from_the_streams`,
`test_one_turn_of_the_loop_parses_only_so_much`.

**Cost.** Not measured.
