# A token that held a URL was not redacted

Found by a tester of secrets. The secret was `SharedAccessSignature sig=…&sr=https://…`, and a server quoted what follows the space. The program's reply showed all of it.

**Cause.** Any value with `://` was read only as a URL, so its credentials were not among the parts to hide.

**Fix.** Every value is read both ways. It costs nothing.

**Test.** `store/src/redaction/mod.rs`: `the_part_that_a_server_quotes_is_hidden_…`.
