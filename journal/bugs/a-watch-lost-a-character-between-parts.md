# A watch lost a character between parts

Found by a tester of the fix that sends long messages in parts. With Node's built-in WebSocket, a watch showed 39,996 of a value's 40,000 characters.

**Cause.** A part could begin with U+FEFF. That WebSocket decodes each message by itself, and drops such a start as a byte-order mark.

**Fix.** There the node writes it as `\ufeff`, which is the same JSON. That costs a copy of the part. Moving the cut instead would have made one large part of a long run of them.

**Test.** `gateway/src/socket/wire.rs`: `parts_survive_a_decoder_…`.
