# Hung attempts seemed to be repeated early

**Not a bug of the product.** A checker that recorded clients under faults saw two attempts repeated after 1.16 and 1.38 s, under a `timeoutMs` of 1,500.

**Cause.** Its server noticed the first attempts late. One run had made 40 requests, of which 16 leave at once. The server, which shared a busy thread with the load, noticed those 16 over 0.6 s, from 4,593 to 5,184 ms on the record's clock. Three of them hung. It had noticed these at 4,916, 4,967 and 5,184, and all three repeats came at 6,347 or 6,348. Less the timeout and the first wait of 250 ms, that is 4,597, when the first of the 16 were noticed.

The checker allows for its own lateness, but starts that count anew after one quick turn of its loop, although connections still wait to be accepted. So it allowed 633 ms for the first of the three, and only 28 and 245 for the others.

**Shown again.** A server that accepts one connection every 40 ms got 16 such requests from a real node, three times. By its own clock the repeats came after 1,152 to 1,762 ms. By the kernel's stamps on the packets, all 48 came after 1,756 to 1,762 ms.

Nothing was changed. `Patience` begins as the request is handed to its connection, and only later signs of life move its end.
