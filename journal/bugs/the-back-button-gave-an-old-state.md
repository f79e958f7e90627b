# After the Back button, a read gave an old state

**Found by** a tester of the clients, in Chromium.

**How it showed.** A page listed documents as it loaded. After a confirmed commit, a link and Back, the list was the old one, and no request had reached a node. Once it was the list of the user who had been signed in before.

**Cause.** Answers had no `Cache-Control`. While it goes through its history, a browser reuses whatever it has stored, without asking and whatever the `Authorization`.

**Fix.** Every answer has `no-store`, unless it sets the header itself, as the console's files do. `no-cache` is not enough for the history.

**Cost.** 25 bytes an answer. A browser no longer sends `If-None-Match` by itself.

**Test.** `no_answer_may_be_stored_by_a_browser`.
