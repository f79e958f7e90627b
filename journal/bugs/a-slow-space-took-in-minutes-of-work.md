# A slow space took in minutes of work

A space's queue had to stand for 3 s before its posts were refused, and one of under 256 events first had to wait 2 s. Nothing counted what its events cost.
With a slow handler on a busy machine, what one client posted in that time did not drain in 90 s.

A queue with long waits is now limited at once when it has grown by a quarter, to at least 64 events and 10 s of runs. The growth spares a backlog that an outage
has left, and the count spares a few slow events. What arrives before the waits are long is still all accepted.
