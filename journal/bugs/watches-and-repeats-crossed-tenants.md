# Watches and repeats crossed tenants

A model that had not written [the tenants' numbers](../tenants.md) read the change, and confirmed four gaps on real processes. Each was a call that named no tenant.

| What happened | Why | Now |
|---|---|---|
| Stores came back from snapshots of before a deletion. An open watch of tenant 5 was then shown tenant 0's documents. | A watch named its tenant by a seq, and was refused only by a *later* deletion. A rollback has none. | The first subscription gives the number, and all later calls name it. Naming by a seq is gone. |
| `tidewell watch` and an admin's `Client` reconnected into the next tenant. A client that had only watched could then copy the former tenant's data into it. | The node ends such a watch with 503, and clients watch again. A deletion used to last up to a second, so they mostly met its 404. | A reset has `tenant`. Clients send it when they watch again, and it counts as their first contact. |
| A user's write was lost, got 401, and was repeated with a renewed token, which was the next tenant's. | Each attempt took its tenant from its own token. | Once an attempt is open, its token's tenant holds for the key. |
| A former tenant's token could add to the next one's uploads, or take them away. | Uploads never reach the space. | Both ask the space first. |

Keeping the tenant of a client's first token for all its writes would have been shorter. But a page whose user is welcome in the next tenant would be refused until it was reloaded.
