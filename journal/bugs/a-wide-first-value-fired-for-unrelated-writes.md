# A wide first value fired its own program for unrelated writes

**Found by** a tester of the core.

**How it showed.** A value that read 1,100 documents was deployed with its own `onChange` while a client wrote another document. The handler ran. Such a value also fired after a skipping commit and a failed load, which the store's [record of writes](a-stuck-value-fired-by-the-later-write.md) has ended.

**Cause.** The check used the footprint that serves conflicts, which stands for everything beyond 1,024 edges. And the executor dropped its record of writes at 16,384 ids.

**Fix.** The check follows all edges. The store notes each written id on disk from the deploy until the first values are stored, as it does for muted values. If the executor's record overflows, it leaves those values to the store: each goes after its inputs and names its deploy, and the store follows the graph through its notes.

**What failed.** At first a full record joined neighbouring ids into stretches. A listing within a stretch still counted as written, and so did an input that had left the cache. What a value reads is not known until it has been computed, so no record of bounded size is exact.

**Cost.** One walk through all that a first value rests on, if anything was written before it is stored. Until then each written id takes a small row, and so does each program of the deploy or upgrade. The header has one more field.

**Tests.** `a_wide_first_value_fires_…`, `a_first_value_is_told_apart_from_…`, which are two, `a_first_value_whose_input_lies_among_…`, `a_first_value_whose_listing_lies_among_…` and `writes_are_noted_only_until_first_values_are_stored`.

**In version 4** the notes [begin only once the record is full](../imports.md).
