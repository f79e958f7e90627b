# The clients mishandled four kinds of odd input

**Found by** testers of the clients, as leads.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A function or symbol inside a value was dropped from a confirmed write. | Only the outermost value was checked. | It is a `TypeError`. | "what JSON would lose is refused" |
| A WebSocket message that is not JSON crashed a script. | The shared link did not catch its error. | It fails the link. | "a shared socket fails at a message that is not JSON" |
| `list` threw a `URIError`. | Half of a surrogate pair fits no URL. | It is a `TypeError` that says so. | "a listing refuses half of a surrogate pair" |
| A project's `"config": null` deployed `{}`. | `null` was read as absence. | It is kept. | `a_projects_config_may_be_null` |
