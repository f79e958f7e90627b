# A watched query ended for good, and its status stayed live

**Found by** a tester of the clients. A release lacked a query for half a second, or loads failed for three. Derived values recovered, but queries and lists did not.

**Cause.** A node ends such a watch with `not_found` or `load_failed`, and the package asked again only after 429 and 503. No end changed the status.

**Fix.** The package reports the error once, says that the watch is not live, and asks again. Each end calls `onStatus(false)`.

**Cost.** A watch of a misspelt query asks every 1 to 2 s until it is stopped.

**Tests.** "watched queries outlast a release that lacks them", "… outlast loads that fail" and "… end with their space, and say so".
