# A new component joined a watch that had ended

**Found by** a tester of the clients. After an outage of the token server, a component that was mounted anew kept the old error.

**Cause.** `onError` tells both of a value's error and of a watch's end, so the hooks could not know which watches to start again.

**Fix.** `onEnd` follows every end.

**Tests.** "a new component starts a watch that has ended again, …".
