# Python wrote what it had read into the next tenant

**Found by** a tester of the clients. An admin's client read a document, the space was deleted, and the client's `put` replaced the newcomer's.

**Cause.** Only writes and watches asked for the tenant.

**Fix.** Every first use asks, and reads name the tenant too, so no listing spans two. A client that only reads makes one more request, and gets `wrong_tenant` after a deletion.

**Test.** `test_the_admin_writes_for_the_tenant_that_it_has_read_from`.
