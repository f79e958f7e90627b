# `cluster salvage` could not be told to keep the control group

**Found by** a tester of the operator's tools.

**How it showed.** `cluster recover` listed `control` as having no copy left, and `--keep control` was refused. Without it, the command deleted the group's last copy.

**Cause.** `--keep` took only numbers, and nothing shows the control group's.

**Fix.** It takes `control`, and the help and the manual say so. It costs nothing.

**Test.** `a_shard_with_no_copy_left_comes_back_from_a_fenced_store_and_nothing_else_does`.
