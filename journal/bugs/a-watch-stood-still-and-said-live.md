# A watch stood still for an optimistic call, and said that it was live

**Found by** the developers, as a known issue.

**Cause.** Until the call is answered, no later state is known to have its writes or to lack them. So none can be shown.

**First fix.** Only of the status: after 3 s it says that the watch is not current. We thought that ending the wait needed updates that name the keys of their calls.

**Fix,** from version 6. A state that has waited for 0.5 s makes the client ask `GET S/events?key=`, over the WebSocket that brought the state, or over HTTP if that did.
If the event is unfinished, no state that the client had seen before it asked has its writes. If it is done, the answer has its `commitSeq`. Only the edit goes by this, and the call goes on as before.

| Option | Why not |
|---|---|
| Updates name their calls' keys | Every push and query result would pay, for a rare case. |
| Repeat the post over the watches' WebSocket | It needs no new request. But a post that keeps getting 429 or 503 tells nothing about an earlier copy, so watches would still stand. |
| Show the state without the edit after a while | The old value could show again. |
| Answer 404 for an unused key | A proxy or an older node gives 404 too, and the edit could then show twice. So it is an empty list. |

**Cost.** Two small requests a second for each such call, and only while a watch of it has a newer state waiting. Others' writes show about 0.5 s late.
Keys belong to users, so the WebSocket is used only if it has the call's own token.

**Tests.** "watches go on while a call that edits them gets no answer", "the edit of a call that fails unheard is taken back", and, for a cluster that is not finalized, "a watch that stands still for a call's answer says that it is not current".
`a_user_finds_an_event_by_their_own_key_and_uses_no_key_up`.
