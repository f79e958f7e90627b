# A WebSocket that carried nothing kept watches from HTTP

**Found by** a tester of the clients. A middlebox passed the handshake, and closed at the first frame.

**Cause.** A socket counted as working once it had opened.

**Fix.** It counts once a message has come. After one that stays silent, the next connection begins with HTTP. Leaving it after 1.5 s was tried first, and dropped sound sockets on a busy machine. While HTTP is in use, a new socket must first bring an answer to the token.

**Tests.** "watches stay on HTTP while a WebSocket opens but …".
