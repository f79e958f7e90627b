# Secrets at rest

A test that set, replaced and deleted secrets, and then searched the cluster's folder, found them in all three logs. Deleting a row
cannot help: the log and the state's files keep old bytes until they are rewritten. So a secret must never reach them readable.

## The key

| Option | |
|---|---|
| Derive it from the cluster's secret | Built. Every store has that already, outside its data, so encryption is on with no new step. |
| A key file of its own | Not built. Every upgrade would need a step, or encryption would be off by default. |
| A data key, wrapped by the cluster's secret | Not built. A rotation would rewrite one row, but the old wrapping stays in old files, so a leaked secret would open all later values too. And a backup of one space would need that row. |

The rules have no random numbers, and a nonce made from seqs would repeat after a restore. AES-SIV needs none. It shows which values are
equal, so the space's name is associated data, which keeps that within one tenant. Idempotency keys' fingerprints of a secret's
request are keyed too, or a disk would serve to test guesses.

Each value names its key by four bytes. That tells a wrong key from a damaged row, and lets a backup say which secret it needs.

## A wrong key

Restarting all nodes with a new secret was a way to change it, and would now have destroyed programs' secrets. Hence `--old-secret-file`.

| Without the key | |
|---|---|
| Refuse to start | Not built. A lost secret would lock up all documents, which are not encrypted. |
| Fail the requests | Not built. One with a `replyTo` has then had its final answer, so a mistyped path would lose work. |
| Let them wait, and log an error each minute | Built. The wait does not count towards their hour. |

A secret that is set again frees its requests. One that was attempted under the lost key fails instead, since its record of carried values
cannot be read, and so no answer could be redacted.

## Re-encrypting

Looking at every space's secrets at each change of leader would add a cold read for each space to every failover. Doing it at a
secret's first use would leave unused ones readable. So the header, which a new leader reads anyway, says which key all of a space's secrets are
under. That is one byte for a space that has none. A header of format 1 reads as unknown, and is looked into once.

The plain text that format 1 wrote stays in old files until the engines rewrite them. Nothing forces that, so the manual says to revoke those values or rebuild the stores.

## Forms that we send

Redaction knew a URL only as it was written. But reqwest sends it normalised and percent-encoded, and turns its user and password into
`Authorization: Basic`. The redactor now parses it with the same library and hides those forms, and undoes escapes beyond ASCII.
The host is sent too, but is not hidden: it is in the nodes' options, and hiding it would spoil every link in an answer.

## Room for the rewrite

After an upgrade from 0.1.0 or 0.2.0, a store writes its log anew, and then its state. Each part begins only when it fits beyond the [reserve](../docs/limits.md#disk).
Until then the store serves as usual, keeps `UNWIPED`, and logs the bytes that it needs.

| Part | It needs |
|---|---|
| The log | Twice the size of the entries that it still keeps. |
| A state of up to about 1 GiB | The state's size. |
| A larger state | Up to about 7 GiB. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Operations: programs' secrets**

Stores encrypt these under the cluster's secret, so keep that file apart from the data folders and their copies. A folder still shows each secret's name and length, and which of a space's secrets are equal.

The cluster's secret can be [changed](../docs/secret.md). Under a wrong one the cluster serves, but requests that carry a program's secret wait, and stores log their spaces. If it is lost, set or delete those secrets. A waiting request that had already been attempted then fails, since its answer could not be redacted.
