# A resend by completion id ignored `Ringserve-Generation`

Independent testers, which are models, found it three times (`loader`:
`generation-header-ignored-on-resend.py`; `record`: `header-ignored-on-resend-by-id.py`; `clients`:
`generation-header-ignored-in-resend.py`). Another generation than the one named answered.

**Cause.** `Answers.arrive` took the id's generation and dropped the header.

**Fix.** If the two differ, the request gets 422, as it does with a key of the client's own.

**Test.** `test_a_resend_by_id_is_refused_if_its_header_names_another_generation`.

**Cost.** Not measured.
