# Followed logs ended at an outage

**Found by** a tester. When all nodes were down, `tidewell logs --follow` exited with "nothing listens", though its help says that it goes on until Ctrl-C.

**Cause.** Only `watch` tried again after a request had given up.

**Fix.** Both use `Client::call_through_outages` once they have begun. A final refusal, such as an expired token, still ends them. An outage may end in a restore, after which lines' numbers recur, and the command would have passed over those lines in silence. So it asks for its last line again, as the console does, and starts over if that is gone or another. `dev` shares that.

**Cost.** Each poll carries one line more. After a restore, older lines are printed again.

**Tests.** Those of `cli/tests/api/following.rs`.
