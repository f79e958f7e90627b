# A left-behind folder passed for current

**Found by** a tester of the operator's tools. A store was moved while another was down, and `cluster resume` went on without that one. Later the folder that the move had left behind served with the fenced store, and writes were lost.

**Cause.** The former machine's marker still proves that folder. Only the other voters' record of the new start's ticket refutes it, and the fenced store never got that.

Those two cannot find out. They see just what they would if the third had died and both had restarted, and then they must serve.

**Fix.** So `resume` must not make that state. A folder notes the inode and birth time of its log's folder, and thereby knows when it has been copied. Its copies then do not count as sound until they have recovered, and `resume` refuses. That also catches files that were restored against the operator's word.

| Considered | Flaw |
|---|---|
| Let a marker expire | A move and a resumption can take seconds, and sound restarts would wait. |
| Compare `--machine` | It would refuse a volume that was only attached elsewhere, which leaves nothing behind. |

**Cost.** The operator starts the store from its former folder, or runs `cluster recover`, which demands that the lost store stays off. A clone of the whole disk is not noticed, and remains a matter of the operator's word.

**Tests.** `resuming_is_refused_if_a_survivors_folder_has_just_been_copied`, `a_copied_folder_that_all_voters_have_met_can_be_resumed`.
