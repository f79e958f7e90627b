# A reply was cut short or garbled

Found by a tester of the clients, and a review. A gzip body of several members reached `replyTo` as a 200 with only the first. `Content-Encoding: GZIP`, or a space before `;` in `Content-Type`, gave raw bytes or the wrong charset.

**Cause.** reqwest's decoder ends after one member, and matches codings by case. The `mime` crate refuses some valid types, and that was taken for "no charset".

**Fix.** The node undoes the listed codings itself, with flate2 and brotli-decompressor. Bytes that are missing or left over are an error, [except padding](padding-made-a-whole-answer-an-error.md). `data-url` parses the type as browsers do. A compressed body is now read whole before it is unpacked, up to 512 KiB.

**Test.** `cli/tests/api/responses.rs`: `a_compressed_body_is_whole_or_an_error_…`, `a_charset_is_found_…`.
