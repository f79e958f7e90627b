# Sound answers were given up, or lacked their bytes

**Found by** a tester of the connectors: `Content-Encoding: aws-chunked`, `chunked` named twice, and a spreadsheet with a charset.

**Cause.** An unknown coding passed only if the body looked like text, and binary types were a short list.

**Fix.** Both lists are the other way round. Codings that are known to change bytes are undone or refused, and others are ignored, which removed the guess. Every type of `application` is binary but for a few texts.

**Cost.** A text of an unlisted type also comes in Base64, and has no `body` if it does not decode. A compression that nobody has registered gives its raw bytes, not an error.

**Test.** `a_file_keeps_its_bytes_under_the_headers_that_real_servers_give_it`.
