# Bodies that a proxy refuses

An import of 3,000 small documents failed behind nginx, whose default limit on bodies is 1 MiB: a batch was closed only after it had passed that size.
Smaller batches mend the import, but not the kind. A bundle with its source map can have 16 MiB, and a restore sends its row whole.

| Option | |
|---|---|
| Tell users to raise the limit | Not built. Often the proxy is not theirs. |
| Smaller batches only | Built for `import`, which then needs no further right. One program or one large document cannot be split so. |
| Compress bodies | Not built. It moves the limit by a factor that depends on the content. |
| Gather parts at the gateway | Not built. nginx gives each request to the next node. |
| Gather parts as stored rows | Not built. They would be synced three times and need a sweep, though the client can simply send them again. |
| Gather parts in the memory of one store, chosen by the upload's name | Built. It lies below all commands, so none of them knows of it. |

The name is the body's hash, so a late, repeated or missing part can only give a 503, and a change of leader needs no handling.
The oldest upload is dropped for a new one, because refusing the new would let two idle uploads keep all others out.

The command sends parts only after a 413 that is not a node's, so without a proxy nothing changes. A proxy that resets the connection without an answer is not recognised.

ureq reads `HTTPS_PROXY` itself, but applies it to plain URLs too, which would have sent a local cluster's admin token to the company's proxy. hyper-util's matcher, which reqwest uses, makes the choice instead.

## Variables and uploads, in full

| Variable, in upper or lower case | |
|---|---|
| `HTTPS_PROXY`, `HTTP_PROXY` | The proxy for URLs of that scheme, as `http://USER:PASSWORD@HOST:PORT` or `https://…`. SOCKS is refused. |
| `ALL_PROXY` | Stands for either. |
| `NO_PROXY` | Domains with their subdomains, addresses, networks such as `10.0.0.0/8`, or `*`, separated by commas. |

An upload serves one request. It waits in a store's memory for two minutes after its last part. A store keeps 256 uploads, of 64 MiB in all, and drops the oldest for more. If parts are lost, the request gets 503: begin again at step 1.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Proxies: in front of the nodes**

They also take only a node's own answer as final. After a proxy's page, whatever its status, the package and the command try again, unless it refuses the request as too large.

**Proxies: bodies in parts**

When a proxy refuses a large body, the command sends it in parts. Other clients with the right `deploy` can too:

- `PUT /v1/uploads/{hash}?offset=N` with each part in order, of at most 1 MiB. `hash` is the BLAKE3 of the whole body, in hexadecimal.
- Within two minutes, send the request with no body and the header `Tidewell-Upload: {hash}`. After a 503, begin again.
