# Base64 of an escaped secret was shown

Found by a tester of the fix for [missed spellings](redaction-missed-spellings-of-a-secret.md). Base64 of JSON with `\/`, or of a form with `%2F`, gave the program the whole secret, though the manual said that it was hidden.

**Cause.** Escapes are undone in the answer, which cannot be done under Base64, and only the plain value was encoded.

**Fix.** Four escaped spellings are encoded too: JSON's with and without `\/`, a URL component's and a form's. A secret with punctuation so has up to five times as many Base64 forms to search for. Base64 of other escapes is still shown, and the manual now says so.

**Test.** `store/src/redaction/mod.rs`: `a_secret_is_hidden_in_base64_of_json_and_of_urls`.
