# A reboot just after a recovery waits

**Open.** **Found by** a tester of the disks. A survivor that was rebooted 3 s after `cluster recover` answered 503 until the command was repeated. After 8 s it did not. 0.4.0 does the same, and it was not traced.

The same tester flipped a bit in the format's digit in `LABEL`. The checksum leaves that out, so the store refuses to start, as for a later release, and does not write the label anew.
