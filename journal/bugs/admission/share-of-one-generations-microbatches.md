# In a reload, a light tenant had its share of only one generation's microbatches

It was a known issue, and a lead of the `stress` tester, a model.

Beside a flood in two generations, all eight of a light tenant's first tokens were late, by up to 11 s (simulated). Its prompts rode in half of the new
generation's one microbatch, while the old generation had three. The share is now of the whole round, and in a mixed round a prompt may ride where its
generation has no streams yet. The first change alone left one late. With both, they take 0.9 to 1.3 s.

Test: `test_a_light_tenants_first_tokens_are_on_time_beside_a_flood_in_a_reload`.

**Cost.** The flood's streams are throttled more, and the light tenant's first two answers had mean gaps of 0.22 and 0.21 s, for 0.20 and 0.19.

A tenant that needs a third of the ring is still late, 39 times in 240. A trace shows half of those in the first 5 s, before the streams have made room.
