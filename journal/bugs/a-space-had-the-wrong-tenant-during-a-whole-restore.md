# A space had the wrong tenant during a whole restore

**Found by** a tester of backups. While the rows were being written, `GET S` gave tenant 0 and seq 0. The npm package kept that tenant, a former tenant's token was taken, and `spaces delete` reported a deletion that it had not made. Lists of spaces and usage were empty.

**Cause.** Those calls were answered from the blank header that stands in until the last step.

**Fix.** They get 503 until the space is open.

**Cost.** `tidewell status --space` and `tidewell spaces` fail during an unfinished whole restore, with an error that says to run it again.

**Tests.** `nothing_is_said_of_a_space_whose_header_a_whole_restore_has_yet_to_bring`.
