# Ordinary schemas timed out once each had a process of its own

An independent tester, which is a model, found this (`models`, `many-ordinary-schemas-time-out.py`).

Of 400 requests, each with its own small schema and three formats, 246 got a 429 after 60 s. A new process remembers
nothing, so each class of characters was tried again on all 1.1 million characters. A class that names only ASCII is
now tried only up to the last character that it can tell from the later ones. The first grammar of a process took
565 ms, and now takes 27 ms. All 400 are answered.

Tests: `test_no_format_and_no_common_class_is_tried_on_every_character`, and
`test_a_class_has_the_same_members_as_if_every_character_were_tried`. Other classes, such as `\p{L}`, still cost a
whole search in each new schema.
