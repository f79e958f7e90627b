# An admin's watched query went on into the next tenant

**Found by** a tester of the clients, in 55 of 80 tries that used the name again within 3 s.

**Cause.** Its polls were guarded only by the time of the token, which the admin's does not have.

**Fix.** After its first answer it names that seq, as [a watch of documents](a-watch-went-on-into-the-next-tenant.md) does. It then ends with 503. The admin may watch again, and the npm package does, after it has reported the break.

**Test.** `the_admins_watched_query_does_not_go_on_into_the_next_tenant`.
