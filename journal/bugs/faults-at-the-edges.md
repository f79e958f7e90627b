# Faults between the node, its libraries and its disk

Testers found each of these at a35585d0, with a script.

| Fault | Cause | Fix, and what else was weighed |
|---|---|---|
| After a loss of power, three stores waited for one whose removal had been answered as done. | The controller answered once its log had the retirement, but a roll call goes by the maps that stores have saved. | It answers "draining" until two stores that stay have reported a map that is as late. A store saves a map with a retirement before it reports. Waiting for the retired store's farewells would need a new message, and would not serve a store that is down. |
| An enlarged disk gave a full space no room. | The default `--space-size` was read at the start. | The store measures it with its free room, and tells the lanes of a change. The map has each disk's size, and all stores go by the smallest, so a space is not full under one leader and roomy under the next. The largest would let one space fill a small disk. |
| A space of 0.66 MB was first listed with 100 MB. | Without a count, the listing showed all bytes ever written. | A listing waits up to 3 s for the count of a space that has written more than its last count. After that it shows what has been counted so far, and never the bytes written. So a space of over some 200 MB or 200,000 rows is first listed too small, and rises to its size. Counting as spaces grow would put reads on every lane for a figure that few ask for. |
| A log that found the disk full ended the store. | raft-engine says `nospace` once a new file has not helped an append. | That text is known, and so are those of a spent quota. |
| A store could not start itself again once its file was replaced. | Its path then ends in ` (deleted)`. | It falls back on `/proc/self/exe`. Always using that would name the process `exe`. |
| A restarted store held 65 MiB of deleted log files, and the compiler held 17 files. | raft-engine 0.4.2 opens without `O_CLOEXEC`, and hides its descriptors. | All descriptors are marked before the restart, and the compiler closes them first. That covers any library. Files of our own would have had to copy raft-engine's handling of a full disk. |
| A failed read made lagging copies need a snapshot. | raft-engine fails a read whose entries a purge moves. This was read, and never seen. | The read is repeated twice, unless the disk has failed it. |
| A continuous backup took no more points. | After a failure it listed all layers between its cut and its reading, until its snapshots lapsed. | It clears up before the cut, and lists only from the last point's number. |
| A bucket with Object Lock refused all backups. | Uploads had no checksum. | They carry SHA-256. Only mocks and rclone were tried. |
