# A repeated key counted towards minProperties

Found by an independent tester, a model, in the part `models`: `repeated-key-counts-for-min-properties.py`.

`{"a":1,"a":2}` ended with `stop` under `minProperties: 2`. A rule has a bit for each named key, but counted every
other key too, though those may repeat. Now only one such key can count: it waits until named keys make up the rest.
Where they cannot, or the schema asks for other keys, it is refused by name.

Test: `test_a_repeated_key_does_not_count_towards_min_properties`. Cost: a map with `minProperties` above 1 is
refused.
