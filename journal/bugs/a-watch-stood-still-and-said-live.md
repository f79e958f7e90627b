# A watch stood still for an optimistic call, and said that it was live

**Found by** the developers, as a known issue.

**Cause.** Until the call is answered, no later state is known to have its writes or to lack them. So none can be shown.

**Fix.** Only of the status: after 3 s it says that the watch is not current. The wait is still open. To end it, updates must name the keys of the calls that they include, and neither pushes nor query results know those.

**Tests.** "a watch that stands still for a call's answer says that it is not current". The wait: `known_issue_watches_stand_still_while_a_call_that_edits_them_has_no_answer`.
