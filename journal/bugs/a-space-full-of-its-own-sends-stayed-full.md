# A space that was full of its own sends stayed full

**Found by** a tester of events. A program scheduled sends to itself until its space was full. With everything deleted that can be, 200 effects still waited for the room that only their delivery would make.

**Cause.** A full space holds letters back, and its own outbox counts towards its size. Any circle of such spaces locks up alike.

**Fix.** A count also notes the outbox's share. A space whose outbox alone is over the limit, which is just the state that no deletion ends, takes letters for as long as its other rows fit.

**Considered.** Never holding a space's letters to itself mends no circle of two. Leaving the outbox out of the size would let it take a million letters of 256 KiB.

**Cost.** In that state letters fail visibly, and can be retried, where they would have waited. The space can hold twice its limit.

**Test.** `spaces_that_are_full_of_letters_to_themselves_or_each_other_can_be_emptied`.
