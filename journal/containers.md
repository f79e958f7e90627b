# Containers

The usual StatefulSet does not work here, for three reasons.

| Default | What happens | In the manifest |
|---|---|---|
| Pods start in order, each when the last is ready | A new pod has a new `/dev/shm`, and so no [marker](restarts.md). After the loss of all pods, even two of three wait for the third. | `podManagementPolicy: Parallel` |
| A pod gets its name once it is ready | It is ready only once it has reached the others by theirs. | `publishNotReadyAddresses` |
| One path for all probes | A store that waits would be killed, while the others wait for it. | `/healthz` for liveness, and `/readyz` for readiness |

Mounting the machine's `/dev/shm` would keep markers for as long as a pod stays on its machine. But it needs a `hostPath`, which restricted namespaces forbid, and the manifest would still have to work without the marker.

No job founds the cluster. It would run again whenever the manifest is applied to empty volumes, and those may only be the wrong ones: see [founding](founding.md).

## Testing without an engine

The test reads the manifest and starts its pods as processes, each at a loopback address of its own. Names must be missing at first, and later lead elsewhere.

| Option | |
|---|---|
| Addresses in place of the names | It would not test what containers add. |
| A hosts file in a mount namespace | It needs privileges that a test cannot count on. |
| A preloaded `getaddrinfo` of eight lines, which reads links in a folder | Built. It never asks a server. |

The nodes needed no change. They resolve a name at each attempt, and a handshake names the node that it wants, so a stale name that leads to another pod costs only time.

The manifest passed `kubernetes-validate --strict` for version 1.37, and the Dockerfile `hadolint` 2.15. `.dockerignore` was compared with the compiler's list of the files that the build reads.

A review followed the manual by hand in the same way, with its certificate: founding too early and twice, pods that change machines, growing, shrinking and changing the secret. All worked.
The manual had left the secret readable by all, and not said that the certificate expires.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Containers**

**Neither has been run by Docker or Kubernetes.** Tests run the manifest's arguments, probes and start policy as processes, through the founding, a rolling replacement and the loss of all pods. The image's build, scheduling, volumes, Services and `kubectl` commands are untried.

**Containers: operating**

| To | Do |
|---|---|
| Let programs reach a host | Add `--allow-host=HOST` to `args`. The manifest allows only the public hosts that a program's `can` [names](../docs/confinement.md). |
