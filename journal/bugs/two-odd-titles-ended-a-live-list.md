# Two odd titles ended a live list

**Found by** a tester of the clients. Two pages that ended with keys of 400 control characters ended the list for everybody.

**Cause.** Both cursors go into a watch's arguments, which could have 4 KiB of JSON.

**Fix.** The limit is 20 KiB: the former one, and the two longest cursors. A watch can hold that much more of a node's memory.

**Test.** `pages may end with entries that are all escapes`.
