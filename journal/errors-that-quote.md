# Errors that quote documents

**Problem.** An index's error names the document that broke it, and quotes its field. Each reader of the index got that, so a user with only `query` saw another team's document.
A derived value or a query can do the same through any message: a parser's, a path in `invalid_value`, or an id in `load_failed`.

| Option | Verdict |
|---|---|
| Leave the id and the reason out of the index's error | It mends one case, and the owner loses what it needs to find the document. |
| Track which documents a message may quote | A message is any text that a program computes. |
| **The gateway gives only the code to a token that may not read everything** | Chosen. It is the rule that confined programs already had. A watched error is rendered twice, so watchers still share one text. |

A handler's own exception still reaches its poster, since applications show those. One that follows the read of a failed value or index is hidden like that value's.
The sandbox marks it in the error's `reason`, which only rejections had used, so no row changed. A program that catches an error and returns its text has chosen to show it.

**What I missed.** The checker's users learn what a query saw from the message that it throws, so 114 of 120 seeds failed until their tokens had `read`. An application that shows its queries' exceptions to users meets the same change, and should use `ctx.reject`.
