# Polled watches froze when the clock was set back

**Found by** a tester of the clients. The watch kept an old value, and said that it was live.

**Cause.** The package measured spans of time by the wall clock.

**Fix.** It measures them by `performance.now`. Only a token's age goes by the wall clock, and a node's refusal corrects that.

**Tests.** "polls go on when the clock is set back".
