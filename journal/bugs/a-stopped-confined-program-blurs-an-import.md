# A stopped confined program blurs an import

**Open. Found by** running `stopping_a_confined_program_behind_an_import_…` with more seeds than its sixty. Five of six ranges of 200 had one that fails.

**How it showed.** Loads of a followed value fail behind a commit that skips triggers, and programs are confined or removed meanwhile. In seeds 478 and 916, one event then covered both that commit and an ordinary write. In 167, 408 and 1130, a change was not told in its turn.

**Cause.** Not traced, and the judge may be at fault in the second kind. Nothing has been tried.

**Tests.** `known_issue_a_trigger_can_hear_of_an_import_…`, `known_issue_a_trigger_can_miss_its_turn_…`. They replay seeds.
