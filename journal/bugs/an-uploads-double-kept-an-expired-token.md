# An upload's double kept an expired token

**Found by** a tester of the clients, from reading. If a large write's connection died and its token then expired, the call could only time out.

**Cause.** Each double had the first copy's token. Its 401 is passed over, since the first may yet succeed.

**Fix.** A double takes the caller's current token. It costs nothing.

**Test.** "the double of an upload on a dead connection has a token that is still good".
