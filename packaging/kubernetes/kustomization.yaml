# See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: semel
resources: [cluster.yaml, admin.yaml, zone-a, zone-b, zone-c]

images:
  - name: semel
    newName: registry.example.com/semel
    newTag: 2.0.0-SNAPSHOT

# The names stay the same, so that running nodes see new tokens.
generatorOptions:
  disableNameSuffixHash: true
configMapGenerator:
  - name: semel
    files: [config/cluster.toml]
secretGenerator:
  - name: semel-shared
    files: [certs/ca.pem, certs/client.token, certs/feed.token, certs/monitor.token]
  - name: semel-operator
    files: [certs/operator.token]
  - name: semel-nodes
    files:
      - certs/node.token
      - certs/node-101.pem
      - certs/node-101-key.pem
      - certs/node-102.pem
      - certs/node-102-key.pem
      - certs/node-201.pem
      - certs/node-201-key.pem
      - certs/node-202.pem
      - certs/node-202-key.pem
      - certs/node-301.pem
      - certs/node-301-key.pem
