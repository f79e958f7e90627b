# A number with thousands of digits breaks an index

**Found by** a tester of reads. The manual counts 17 bytes for a number in a key, but one of 5,000 digits failed its index. The error names the document.

**Cause.** A document's numbers keep their spelling, also in a key, whose JSON is stored and may have 4 KiB.

**Fix.** Once finalized, the numbers of a key over that bound are stored in their shortest spelling. Stored entries are judged as before, and a query's keys have no such bound. Dropping it altogether would let 256 keys each repeat a number of a megabyte.

**Test.** `a_number_with_thousands_of_digits_is_a_key_…`.
