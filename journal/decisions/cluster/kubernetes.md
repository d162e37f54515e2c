# Kubernetes

Status: in force.

## The problem

Semel had only a systemd unit. A node's zone is in the cluster file, so a pod must stay in the zone that the file gives it.

| Choice | Instead of | Why |
|---|---|---|
| A StatefulSet for each zone, whose ordinals are the nodes' IDs | One, spread by topology | The scheduler would choose the zones, and the file could not know them |
| `OnDelete` | Rolling updates | Three sets would each stop a pod at once. A disruption budget does not govern updates. |
| `init` by `kubectl exec` | A Job | A Job cannot be changed with its image, and one that is made again would found an empty cluster after the volumes were lost |
| Only a headless Service | One that balances | Certificates name only the nodes. And `/readyz` can fail on all nodes while most groups serve. |
| A DNS cache of 1 s | Java's 30 s | A pod comes back at another address |

No container engine was at hand. A schema check cannot show that pods get the right names or that the budget spans three sets, so `testing/kubernetes/validate` runs the real control plane with made-up machines. CI does not run it.
`KubernetesTest` covers the other half on plain processes. Nothing has run a kubelet, cluster DNS, a volume or the image.
