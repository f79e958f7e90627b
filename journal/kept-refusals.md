# Only a kept refusal says that nothing happened

**Problem.** The npm package promised that a `RequestError` had changed nothing. But browsers and proxies repeat writes unasked, and a repeat can be refused after the first copy has taken effect: [its space is deleted](bugs/a-hidden-repeat-was-refused.md), or [its token is weaker](bugs/a-refused-token-looked-final.md). Each earlier fix had added a case for one cause.

**Rule.** A refusal holds for all copies of a request only if it is stored under the key. The store says so (`Refusal::Kept`, from version 6), and the answer has `kept: true`. The npm package gives any other refusal of a write `mayHaveTakenEffect` and its `key`. It keeps its class, and is not repeated. The command adds a line to a 401, 403, 404, 409 or 413 of that kind. It leaves a 400 as it is, which claims nothing.

**The review.** The safe answers are marked, and not the doubtful ones, so an older node, a proxy's page or a new kind of refusal errs towards doubt. The gateway cannot infer the mark from the code: a 404 for a missing program is stored, and one for a space that is being deleted is not. A full space that has no room for the refusal answers with its own, which is not marked. `key_reused` is marked by the gateway, since the key holds another request. A kept refusal ends with its key's retention, as every answer does.

**Impossible.** A first attempt and a repeat under a weaker token have the same bytes, and the gateway refuses both before any store is asked. To store that refusal would let a token that may only read fill its space, or bar a user's writes. So the doubt is reported.

## Usage, and data from before 0.4.0

These rows of the known issues were no faults of a running release.

| Row | Why it left |
|---|---|
| A crash loses counts of usage | Exact counts need a commit for each query. The promise is now that they are never too high. |
| A token outlasts a deletion from before 0.4.0 | Both tenants have the number 0, and a fast signer's token has the bytes of a newcomer's. A new secret ends it, which is an upgrade step. |
| Plain secrets from before 0.3.0; a cut log from before 0.4.0 | Each concerns one start after that upgrade, and is an upgrade step. The cut log has [the very bytes that it once had](torn-or-damaged.md). |
| A retry's random numbers | Only failures from before version 5 have no stored seed. |
