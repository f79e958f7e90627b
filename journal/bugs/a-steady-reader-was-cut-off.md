# A steady reader was cut off as one that takes nothing

**Found by** a tester of the clients, at 25 and 40 kB/s behind a proxy beside the node.

**Cause.** The limit of 30 s times how long a socket is not writable. On a fast first hop its buffer grows to 4 MB, and Linux calls it writable only once a third is free.

**Fix.** Clients' sockets have `TCP_NOTSENT_LOWAT` at 128 KiB.

**Test.** `a_client_that_reads_slowly_but_steadily_is_not_cut_off`, which takes 35 s of real time.
