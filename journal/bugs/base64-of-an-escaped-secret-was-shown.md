# Base64 of an escaped secret was shown

Found by a tester of the fix for [missed spellings](redaction-missed-spellings-of-a-secret.md). Base64 of JSON with `\/`, or of a form with `%2F`, gave the program the whole secret, though the manual said that it was hidden.

**Cause.** Escapes were undone in the answer, but not under Base64, and only the plain value was encoded.

**Fix.** Whatever may be Base64 in the answer is decoded, at each of the four alignments, and then read like any other text. So every escape that is undone outside Base64 is undone inside it, and the digits that a secret shares with its neighbours are hidden too. A match needs 6 bytes and 8 digits, so that noise has none.

**What failed.** Encoding four escaped spellings of the secret left HTML's escapes, `\u00e9` and Latin-1 shown. Writers differ in which characters they escape and how, so no list of spellings is whole.

**Cost.** An answer to a request with a secret is decoded four times for each layer of its escapes. Noise is dropped at its first byte that no spelling has, and the time stays linear in the answer's size. The largest body, 256 KiB, took 17 ms as JSON (11 before), and 140 ms as Base64 with nested escapes inside and outside (37 before).

**Test.** `store/src/redaction/mod.rs`: `a_secret_is_hidden_in_base64_of_json_and_of_urls`, `a_secret_is_hidden_in_base64_under_any_escape_and_in_latin_1`, `base64_of_other_bytes_is_left_as_it_is`.
