# The demo's search and alarm said what was not so

**Found by** a tester of the console. The search missed an issue behind 1,000 newer ones, and showed 30 of 230 without a word. An alarm stayed after its issue was saved, and old results showed no sign of loading.

**Cause.** The search filtered only its first 1,000 entries. The page never asked how a late call had ended.

**Fix.** The search reads on until it has more than it shows, and then says so. The page repeats a call under its key until it knows the outcome. Rows that wait for new ones are dimmed.

**Tests.** "the search finds an old issue …", "while a search loads, …" and "the demo keeps a title that is refused, …".
