# Open leads

Testers and developers left these, and none has been shown twice.

- Answers to programs' HTTP requests are bounded only by the places for attempts: 8,192 of up to 512 KiB each, with their heads.
- A sweep can delete a point that `restore --space` is reading.
- The strict checker of triggers has no confined programs, so it does not judge the gaps that their removal leaves.
- `restore --space` brings back a withdrawn `acceptFrom`, and does not say so.
- In the last recorded check, three requests were repeated early after a handover, and one 63 ms early for no known reason.
