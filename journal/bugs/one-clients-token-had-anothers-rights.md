# One client's token had another's rights

Found by a tester of identity providers. Zitadel lists all clients of a project in `aud`. A read-only client wrote, and a writing one got 403, by the order of that list.

**Cause.** The first audience that was added counted.

**Fix.** If `aud` lists the token's `azp` or `client_id`, only that counts, also if it is not added. Otherwise a token is refused if its audiences have different terms.

**Cost.** A token that lists its own client beside an API needs that client added. It cannot be told from one that lists two clients.

**Test.** `sdk/test/odd-providers.test.ts`: `a token that lists several clients …`.
