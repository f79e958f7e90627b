# The console hid differences and buttons

**Found by** a tester of the console. Ids that differed by an invisible character looked alike. A new failure closed an open stack. On a phone, long names pushed buttons out of sight, and outcomes were cut off.

**Cause.** Only marks of direction were spelt out, only a focused fold was reopened, and headers did not wrap.

**Fix.** Ids spell out what leaves no mark, all folds stay open, and headers wrap.

**Tests.** "ids that differ only in what leaves no mark look different" and "on a phone, …".
