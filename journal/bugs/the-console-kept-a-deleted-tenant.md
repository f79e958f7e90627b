# The console kept a deleted tenant's data on screen

**Found by** a tester of the console. Payloads stayed under the pointer, other panels kept theirs dimmed, and the ranking linked a deleted tenant to the next.

**Cause.** A list in use is not redrawn, an error only dims a panel, and no view looked at the tenant.

**Fix.** A 401 or 404 empties a panel. With the admin's token, a space's view starts afresh when its tenant changes. The ranking asks for the tenants of the 50 spaces that it shows.

**Tests.** "nothing of a deleted tenant stays on screen, …".
