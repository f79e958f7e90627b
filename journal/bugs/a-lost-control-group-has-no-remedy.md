# A lost control group had no remedy

**Found by** a tester of the operator's tools. With all the control group's stores lost, `recover` and `give-up` each advised the other, and the surviving spaces could not be listed or backed up.

**Cause.** Giving up needed a controller, and nothing could begin that group again.

**Fix.** `give-up --shards control` has the running store with the lowest id fence the lost ones and begin the group empty, in a later era. The roll call that begins any era gives it the newest map. A store whose map names only lost controllers also tries itself, and nodes without a controller fetch news from other stores.

**Cost.** Changes of the map that no survivor has heard of are lost, such as a removal that had just begun.

**Test.** `a_control_group_that_has_lost_all_its_stores_begins_again`.
