# A line of output took two writes

Found by a reading of the code. A reader of `--json` could have a whole value and leave before the line's end was written, which ended the command.

**Cause.** Standard output passes a long text on at once, and its line break after it.

**Fix.** Each line is one write.

**Test.** None, since it is a race with the reader.
