# A `Control` kept the authority that it was made with

A tester, a model, read it in the code.

**How it showed.** After its `ca` file and the server's certificate had changed, every call failed. It also went on trusting the old authority.

**Cause.** `Https` made its TLS context once.

**Fix.** Each connection reads `ca`. While that cannot be read, as in the middle of a save, its last contents count.

**Test.** `test_a_client_trusts_what_its_ca_file_holds_now`, with a real TLS server but no loader. **Cost.** One read of the file for each connection.
