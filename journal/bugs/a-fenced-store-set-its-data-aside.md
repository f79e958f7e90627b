# A fenced store set its data aside

**Found by** a reading of the code, and then shown with real processes.

**How it showed.** A fenced store with a damaged `LABEL` moved its log and state to `corrupt-1`, so `cluster salvage` found no copy of shards that had no other. One without its `map` and with a damaged state set that aside, and then ran on.

**Cause.** The check for a fence stood back unless both files said so, and the opening of the folder knew nothing of fences.

**Fix.** If the map has the fence, a damaged label is written anew from it. If only the label has it, the folder is opened without setting anything aside.
A twin: a fenced store of 0.2.0 wrote a label of the new format without `UNWIPED`, so its plain secrets stayed after a salvage.

**What it cost.** Nothing proves the owner of a folder with a damaged label, so the name of that start is taken. The store rewrites its files once after the salvage.

**What is left.** A store that has yet to hear of its fence cannot tell that its data is needed, and sets it aside like any other. The manual says how to move it back.

**Tests.** `a_fenced_store_keeps_its_data_for_a_salvage_if_its_label_is_damaged` and `a_fenced_store_without_its_map_sets_nothing_aside` both failed before the fix. Also `data_that_was_set_aside_before_the_fence_was_heard_of_can_be_moved_back` and `an_earlier_releases_folder_is_still_wiped_if_its_label_is_written_first`.
