# A call ran again for the user of a renewed token

**Found by** a tester of the clients. A guest's call lost its answer, somebody signed in during the outage, and the handler committed for both.

**Cause.** A key belongs to one user, but each attempt took whatever token was current.

**Fix.** A `Caller` holds the user and tenant of a call's first token, for its attempts, its wait, its pursuit and repeats under its key. It keeps its own last token if the current one is somebody else's.

**Tests.** "a call is not repeated for the user of a renewed token".
