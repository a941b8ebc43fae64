# One gateway's read of a new keys file hid its writer from another

Found by an independent tester, a model: part `y-gateway`, script
`keys-file-made-anew-revokes-at-other-gateways.py`.

**How it showed.** Several gateways on one machine read a keys file of another user. During `rm keys; slow > keys`,
all but one gave 401 to valid keys.

**Cause.** Such a gateway counts the file's opens and closes with inotify, which merges an event with an equal one
that is still unread. A gateway emptied only its own queue before it read, so in the others' queues its open was
merged with the writer's, and its close ended the count.

**Fix.** A gateway opens the folder before it opens the file. That puts another event between the two opens in every
queue.

**Test.** `test_no_gateway_s_read_hides_a_new_file_s_writer_from_another` in `tests/gateway/test_tenants.py`.

**Cost.** One more `open` at each look. It was not enough: see [bugs/gateway/readers-hide-a-keys-file-s-writer.md](readers-hide-a-keys-file-s-writer.md).
