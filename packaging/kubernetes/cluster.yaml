apiVersion: v1
kind: Namespace
metadata:
  name: semel
  labels:
    pod-security.kubernetes.io/enforce: restricted
---
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # A node becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: semel
  ports:
    - { name: https, port: 7001 }
    - { name: peer, port: 7101 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: semel
spec:
  # A group of five outlives two failures, which leaves one for the unplanned.
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: semel
