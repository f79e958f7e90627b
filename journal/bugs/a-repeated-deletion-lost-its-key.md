# A repeat of `deleteSpace` lost its key, and erased the next tenant

**Found by** a tester of the clients. A repeat on a link that was still down threw an `UnavailableError` without a key. The call after it was a new deletion, and erased the name's next tenant. So did a repeat under the right key, if the first attempt had never arrived.

**Cause.** The fix that added `seen` read the space at the start of each call. That read had no key for its errors, and named whoever had the name by then.

**Fix.** An error's key is the idempotency key, the space and `seen`. A repeat under it reads nothing, and sends the first request again. An `Admin` also remembers `seen` for callers' own keys while they are open. A refusal of a repeat is an `UnavailableError`, except a conflict.

**What failed.** The first fix forgot `seen` after a conflict, which a node does not keep under the key. Its tester called once more under a key of their own, and erased the tenant that had been spared. It is now kept.

**Twins.** The command reads `seen` once for all its attempts, and takes no key, so each run is a new deletion.

**Cost.** `error.key` is not the key that the caller gave. Another process that has only the caller's own key still reads `seen` anew: if no attempt under that key has arrived, nothing records which tenant was meant. That was then the known issue of the admin's late request.

**Test.** The last four of `sdk/test/admin.test.ts`.
