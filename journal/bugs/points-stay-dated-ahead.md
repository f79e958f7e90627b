# Points stay dated ahead

**Found by** [the recorder](../checking-0-6.md), with seed 54114 and separate executors. It is not fixed.

**How it showed.** One of three machines was down, and another's clock was 40 s ahead. A `backup --follow` that started then took the latest possible time, as the manual says.
The recorder restarted the command every few seconds. For 24 s after the clock had been set right, each new point was still dated just after the last, up to 32 s ahead. The manual says that such points get the time at which that showed.

**Likely cause,** from reading alone. `take_back_leap` leaves the dates if the points cannot all have been taken since the last sound one, at two for each interval. Each start takes a point at once, so there were more.

**Effect.** `restore --at` takes an older point than it could, and never a later one.
