# Replicas in Kubernetes keep their own keys

**Problem.** The only way to run `host` in a pod was one identity file in a Secret. That is read-only, so a renewed certificate was lost, and all replicas shared one key.

| Option | Why not |
|---|---|
| A Deployment whose pods enroll into an `emptyDir` | Every new pod is a write to the log. In the fire there is no quorum, so an evicted pod could never return. Each also leaves an identity behind. |
| A controller that writes identities back into Secrets | Needs permissions in the API server, and a second program |
| Enrollment by a service account's token | Needs quorum for each pod too |
| **A StatefulSet with a volume for each replica** | Chosen. Only a replica's first start needs quorum. It costs a storage class. |

The image has no shell, so `enroll` and `router init` gained `--token-file` and `--keep-existing`. The second does not read the token, so a deleted Secret stops no restart.

Readiness asks for no controller. With one in it, the fire would take every router out of its Kubernetes service, although they still forward.
