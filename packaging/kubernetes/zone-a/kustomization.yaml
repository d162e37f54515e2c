resources: [../nodes]
nameSuffix: -a
labels:
  - { pairs: { zone: a }, includeSelectors: true }
patches:
  - patch: |
      apiVersion: apps/v1
      kind: StatefulSet
      metadata: { name: semel }
      spec:
        replicas: 2
        ordinals: { start: 101 }
        template:
          spec:
            nodeSelector: { topology.kubernetes.io/zone: ZONE_A }
