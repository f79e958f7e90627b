# A compaction outgrew its room

**Open.** Two tests fill a real engine on a pretended disk of 50 MB, and sample the size of its files. In one run of all checks, at a load average above 100, the files reached 52.1 MB.
Once, on a busier machine, both tests instead found no room for 30 s, with 21 and 22 MB written. Neither came back in 80 runs side by side.

The cause was not traced. The estimate allows for one compaction that writes while the files of the one before are being deleted. A slow disk may let more of them overlap.

The tests and their limits are unchanged, but they now run at the end, beside fewer others. That makes the failure rarer, and mends nothing.
