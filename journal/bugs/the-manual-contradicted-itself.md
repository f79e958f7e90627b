# The manual contradicted itself

**Found by** a listing of all its promises, in fifteen places.

**Cause.** A rule was stated on several pages, and a later exception reached only one of them.

**Fix.** Where one page promised more and the project's aim asks for it, the code was mended; those have entries of their own. The rest were wording:

| Subject | What holds |
|---|---|
| Effects are applied exactly once | Sends are. An HTTP request is made at least once, under one key. |
| Which 404s a key keeps | Those of deleting a document or a program |
| A version | The seq that last wrote a document, or last changed a program |
| `onChange` for each commit | Unless the commit skips triggers |
| What the npm package sends by `fetch` | All but watches, unless many calls share a WebSocket |
| The ports of `tidewell dev` | Two for its node |
| The statuses of refusals | 400, 413, 429 and 431 |
| Clusters with one copy | Also those founded on one machine |
| The run on 1,000 machines | It was not valid, and the README no longer gives its rate |

**Test.** None can check prose. The manual's code runs in `sdk/test/manual.test.ts`.
