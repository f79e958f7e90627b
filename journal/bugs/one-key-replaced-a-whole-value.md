# One object key replaced a whole value

**Found by** a tester of the operator's tools. A program made keys of users' tags, and one user chose `$serde_json::private::RawValue`. From then on listings, reads, watches, results, `onChange` and exports gave `{"error":…}` in place of the document, with status 200. An import of that export lost it.

**Cause.** Since 1.0.157, serde_json refuses a `RawValue` in which an object has that first key. Values are shown through that type, and one that it refuses counts as damaged.

**Fix.** The library is held at 1.0.156, whose `RawValue` takes all JSON. Values that are stored already show rightly again.

That version has the fault that its successor closed: a `Value` parses the string after that key, and counts its depth anew, so a text can nest until the stack ends. Users' text reached a `Value` of a node in two places. A token's header was parsed before its signature was checked, and now it is the other way round. The options of `Intl` are now parsed as plain strings, flags and numbers.

**Not taken.** Refusing the key would have let one user's tag fail a handler, and would have left stored values unreadable for `export`.

**Cost.** A new token's signature is computed twice. The library cannot be updated until it takes such values again, which the first test below guards.

**Tests.** `cli/tests/api/documents.rs`: `the_json_librarys_own_key_…`. `gateway/src/auth/verifier.rs`: `an_unsigned_header_is_not_parsed`, which overflows the stack without the check.
