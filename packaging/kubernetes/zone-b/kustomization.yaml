resources: [../nodes]
nameSuffix: -b
labels:
  - { pairs: { zone: b }, includeSelectors: true }
patches:
  - patch: |
      apiVersion: apps/v1
      kind: StatefulSet
      metadata: { name: semel }
      spec:
        replicas: 2
        ordinals: { start: 201 }
        template:
          spec:
            nodeSelector: { topology.kubernetes.io/zone: ZONE_B }
