# A former tenant took the next one's room for bodies

**Found by** a tester of the routes. A deleted tenant's token left 32 MiB of bodies unfinished, and all of the next tenant's reads and writes over 8 KiB got 429. It also got sources compiled.

**Cause.** Only the store knows the tenant, and it is asked after the body has come. Until then the body was charged to the space's name.

**Fix.** Bodies, answers and updates are charged to the name and the tenant. The admin has a share of its own. A user's source is compiled only once the store has taken the token.

**Cost.** A round trip for each source that a user's token has compiled. Until they expire, a former tenant's tokens can take as much of a node as any space.

**Test.** `a_former_tenants_bodies_take_no_room_…`.
