# Webhooks for a silent space took all the room

**Found** as a tester's lead, and shown in the gateway's tests. While 128 deliveries of 256 KiB waited for a space that did not answer, every other space's deliveries over 8 KiB got 429.

**Cause.** All bodies without a token share 32 MiB. Unfinished ones gave way, but whole ones kept their room for as long as their call took.

**Fix.** A whole body goes on only while its space's take less than three times the room that is free. So one space has at most three quarters, and ten leave a thirtieth.

**Cost.** One space can have 24 MiB of deliveries under way at a node, not 32. Over a hundred silent spaces with a delivery of the largest size each still fill the room, for up to 5 s.

**Test.** `webhooks_that_wait_for_silent_spaces_leave_room_for_another_spaces`.
