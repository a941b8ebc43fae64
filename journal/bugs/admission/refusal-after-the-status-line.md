# A ring that had slowed refused streams after their 200

It was a known issue, first seen by the checker of the brief's scenarios.

A prompt whose wait had been misjudged was refused after 60 s, but its gateway sends the status line after 40. It is now judged again from 36 s on, and
those that stay stop letting others pass once their time is short.

The first two versions still refused one prompt at 58 s. We guessed that new prompts were passing it. In fact it had been taken as on time, and went to
the very back when it became late. It now goes right behind the other old ones.

Test: `test_a_ring_that_has_slowed_refuses_a_stream_before_its_gateway_would_send_a_200`.

**Cost.** A prompt may be refused that would have started had the ring sped up again. A ring that slows or stops after the 40 s can still refuse late: beside 70 busy loops, 13 of 525 requests still got a 200 and then `overloaded` in one run of two.

## After a pause

A ring that stood still for `queue_s` refused its whole queue, even the streams that had had their 200. No guess now ends a prompt that is
over 40 s old. After a simulated pause of 12 s, such refusals went from 14 to 40 in four runs to none.
Test: `test_a_ring_that_has_paused_serves_the_streams_that_have_had_their_200`.

**Cost.** The queue is no longer emptied, so a pool far over its limit does not return as a burst. With retries, 120 clients got about 2,900
429s for 100. But 55 clients got 23 and 27, for 1,269 and 82.

**Tried,** for a ring that stays stopped: refusing all that has not started at 39 s, with late prompts taking turns from 25 s. That passes the expected failure.
But a sound ring then refused 15 prompts of 55 clients and 53 of 120, for none, and a pool of 30 was 78% on time, for 87%. It was not kept.
