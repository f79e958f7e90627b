# `npm test` hung on a full disk

**Found by** CI, where it printed nothing for over an hour. The disk was probably full. With `TMPDIR` on a tmpfs of 4 MB it likewise printed nothing, until it was stopped after 200 s.

**Cause.** Nothing had a limit. A cluster starts on such a disk, and then refuses writes. Each test waited out its 120 s or longer, and one that failed could leave a watch retrying or a cluster running, so its file never ended. The runner reports files in order, so one such file hid all later ones. The manual's `npm install` also stood for 300 s while no registry answered. `tidewell/test` waited for ever on an engine that did not answer, in `close` too.

**Fix.** `sdk/test/run.ts` and `watchdog.js` allow a test, a hook or a file's start 300 s, a failed file 20 s to tidy up, a file 900 s and the run 1,200 s. A disk that stays within a store's reserve for a minute ends the run. Each says why. The run's processes are known by a variable that they inherit, since browsers and engines leave their groups. Node.js 18 has no `--test-force-exit`, which would not end those anyway. The manual's tests prefer npm's cache. `tidewell/test` ends an engine after 120 silent seconds, or 5 in `close`. It counts them on the pipe's own timer, which a runner's fake timers do not move.

**Tests.** `closing ends an engine that hangs`. Tried once each: the full tmpfs failed in 65 s, a failed test that left its cluster in 28 s, a paused engine in 123 s, and a test that waits for ever beside a browser in 308 s.

Trying the runner on Node.js 18 also showed that `close` of `tidewell/test` always threw there, since a server's `close` returns nothing in that version. Three tests of `test-engine.test.ts` failed on it until that was mended.
