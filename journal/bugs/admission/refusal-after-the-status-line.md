# A ring that had slowed refused streams after their 200

It was a known issue, first seen by the checker of the brief's scenarios.

A prompt whose wait had been misjudged was refused after 60 s, but its gateway sends the status line after 40. It is now judged again from 36 s on, and
those that stay stop letting others pass once their time is short.

The first two versions still refused one prompt at 58 s. We guessed that new prompts were passing it. In fact it had been taken as on time, and went to
the very back when it became late. It now goes right behind the other old ones.

Test: `test_a_ring_that_has_slowed_refuses_a_stream_before_its_gateway_would_send_a_200`.

**Cost.** A prompt may be refused that would have started had the ring sped up again. A ring that slows or stops after the 40 s can still refuse late: beside 70 busy loops, 13 of 525 requests still got a 200 and then `overloaded` in one run of two.
