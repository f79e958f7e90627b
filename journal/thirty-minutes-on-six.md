# Thirty minutes on six machines

## The question

Does the whole service, with 40 million documents, 25,000 events a second and 60,000 watchers, stay within the limits on six machines of four cores, in each five minutes of thirty? Where does its time go?
On calm hosts it has only run for 75 s at a time, which ends before compaction has reached its real cost. One machine cannot answer this: six nodes and their generators do not fit on it,
loopback charges little for packets, and all nodes would share one page cache and one disk. The smallest set-up is six servers and three generators. This was written down before they were started.
