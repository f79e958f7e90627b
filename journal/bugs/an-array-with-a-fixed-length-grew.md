# An array with a fixed length grew

**Found by** a tester of compiled programs. `list[list.length] = 3` on an array with a read-only `length` succeeded cold. Hot, and in Node.js, it threw.

**Cause.** The interpreter appends into an array's spare room without looking at the length's flags. Our `push` leaves such room.

**Fix.** It looks, as the engine's `push` and our own short paths already did.

**Test.** `an_array_whose_length_is_fixed_gets_no_element`.
