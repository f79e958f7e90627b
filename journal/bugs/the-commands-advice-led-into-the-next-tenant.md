# The command's advice led into the next tenant

**Found by** a tester of the clients. After a deletion, the advised `--resume` wrote 4,000 documents into the name's next tenant, and the advised `--key` ran 2,000 events there.

**Cause.** Neither named the tenant, so the new process learnt the present one.

**Fix.** `--resume` holds it, and the advice of `post` adds `--tenant`. After `wrong_tenant` no repeat is advised. With a user's token, the tenant is still whichever that names.

**Test.** `a_resumed_import_writes_nothing_to_the_next_tenant`, `the_command_follows_the_table`.
