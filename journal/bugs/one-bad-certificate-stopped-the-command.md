# One bad certificate stopped the command

Found by a tester of the clients, and one of the operator's tools. With three URLs, of which one had an expired certificate, commands failed and `watch` fell silent for good.

**Cause.** An error of TLS or an unknown name ended the request without moving on to the next node. `watch` asked the same node again and printed nothing.

**Fix.** Such a node counts as one that refuses the connection, and its error is shown if all fail. `watch` says why it cannot reconnect.

**Test.** `cli/tests/api/command_links.rs`: `a_node_whose_certificate_is_not_trusted_…`.
