# The Documents view showed what was not so

**Found by** a tester in Chromium. It said "Live" over the rows of an earlier prefix, sorted keys of digits, let right-to-left text reorder JSON, and dropped derived values where it polled.

**Cause.** A new prefix did not clear the panel. JavaScript orders an object's keys of digits. A value was one run of text. The poll asked for documents alone.

**Fix.** A new prefix clears the panel. Such keys carry a mark from parsing to showing. Each string is isolated, and characters that change direction are spelt out. The poll asks for both kinds.

**Test.** The first three in `console/test/truth.test.ts`.
