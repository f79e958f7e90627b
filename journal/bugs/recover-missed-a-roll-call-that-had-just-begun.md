# `cluster recover` missed a roll call that had just begun

**Found by** a tester of the operator's tools. The survivor of a takeover restarted within a second, and 1.5 s later the command said "No group has lost its majority", although the control group waited for the lost stores. The next run was right.

**Cause.** The roll call began only with the first message for the controller, and for some seconds the survivor's beats went to the former members. Also, a store names those that its roll call waits for only after a second. The survey takes 2 s, but asked each store only at its start.

**Fix.** A survey makes the group's leader try to open the controller, which begins the roll call. The control group's stores are asked again with each repeat of the question, which comes twice a second. A later answer updates only whom the roll call waits for, since between answers of different moments a leader could be missed.

**What failed.** Asking again was not enough, since the roll call had not begun.

**Left.** A roll call that begins more than half a second into the survey is seen only by the next run.

**Cost.** A few more messages in a survey.

**Tests.** `a_roll_call_that_begins_during_the_survey_is_heard_of` and `the_command_sees_what_a_survivor_waits_for_after_a_restart_just_after_its_takeover`.

**Seen to fail.** The first test fails if the control group's stores are not asked again, and also if their later answer is ignored. The second fails if a survey does not begin the roll call.
