# A flipped bit in a point's format stopped the follower

**Found by** a tester of the operator's tools, from reading.

**Cause.** A file's hash leaves out its format, and an unknown one passed for a later release's. So the follower did not start, where any other damage makes it take a whole point.

**Fix.** Only the manifest tells a place's format. An unknown one in a point is damage. A release that changes the points' format must therefore raise the manifest's first.

**Test.** `a_flipped_bit_in_a_points_format_is_damage_like_any_other`.
