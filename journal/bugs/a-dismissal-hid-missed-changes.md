# A dismissal hid missed changes

**Found by** a tester of the operator's tools, in plain use.

**How it showed.** A confined trigger was cut off while the owner wrote. The operator saw its failure with `through: 464`, made up for those changes, and dismissed it 2 s later. By then it reached to 571, so 80 changes were in no failure that was ever shown.

**Cause.** The failure's range grew under the same id. No other failure changes so.

**Fix.** Each miss replaces the failure, and its outcome, by one with a new id at the end of the list. A dismissal by an outdated id gets 404, and whoever pages through the list meets the longer range.

Refusing the dismissal while the program is cut off would not do: the cut-off can end between the listing and the dismissal.

**Cost.** While writes go on, that failure can hardly be dismissed until the others have been and the cut-off has ended. Each miss takes a seq and a few more rows.

**Test.** `a_dismissal_takes_away_no_missed_changes_…`.
