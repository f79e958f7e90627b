# A failed load named a private document

**Found by** a tester of the core. A query built an id from a document that its caller could not read, and that id could not be loaded. The error named it, in a read, a query, a watch and a handler's outcome.

**Cause.** [The gateway hides errors that quote](../errors-that-quote.md) where a value holds them. A failed load is held by no value: it fails the whole read or run, and so passed as any refusal does. A value without room took the same way, and named other programs' values.

**Fix.** Reads, queries, watches and outcomes all put those two through the token's `Disclosure`.

**Test.** `a_failed_load_names_its_document_only_…`.
