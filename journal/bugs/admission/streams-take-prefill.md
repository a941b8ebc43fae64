# One tenant's streams took another's share of prefill

Found by an independent tester, a model: `stress`, `streams-take-another-tenants-prefill.py`.

A tenant that asked for a third of the ring, in prompts, got an eighth beside another's 300 streams.

Streams were rested only to leave a tenth of the ring for all prefill. A round's rows are now first divided by weight, streams and
waiting prompts together, and streams beyond their tenant's part make room for the others' prompts. Short prompts also kept to the
microbatches while any tenant rested, where they had one row in eight. Now only those of a short queue do.

Test: `test_a_tenants_streams_make_room_for_anothers_prompts`.

The cost falls on the tenant with the streams, whose gaps grow while others have prompts waiting.
