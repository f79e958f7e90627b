# A number with thousands of digits breaks an index

**Open. Found by** a tester of reads. The manual counts 17 bytes for a number in a key, but one of 5,000 digits fails its index. The error names the document.

**Cause.** A document's numbers keep their spelling, also in a key, whose JSON is stored and may have 4 KiB.

**Not built.** Without that bound, 256 keys could each repeat a number of a megabyte. Respelling it changes stored entries, which both releases must judge alike.

**Test.** `known_issue_a_number_with_thousands_of_digits_is_no_key`.
