# Rows that moved together vanished from a live list

**Found by** a tester of the clients. Half of 200 large rows moved, and were missing for a while. Moving rows were also seen out of order, and a deleted one came back for a moment.

**Cause.** The search for 100 rows passed a result's limit, and any error counted as their absence. A moving row followed the row before it to its new place. Nothing remembered that a row was gone, so a slow page brought it back.

**Fix.** The search is halved at a limit. After another error a row goes only once all pages have caught up without it. It stays behind a row that has not moved. A page that is older than a search which missed a row does not show it.

**Tests.** "rows that move together stay, …" and "a row keeps its place when the one before it has moved on, …".
