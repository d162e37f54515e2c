resources: [../nodes]
nameSuffix: -c
labels:
  - { pairs: { zone: c }, includeSelectors: true }
patches:
  - patch: |
      apiVersion: apps/v1
      kind: StatefulSet
      metadata: { name: semel }
      spec:
        replicas: 1
        ordinals: { start: 301 }
        template:
          spec:
            nodeSelector: { topology.kubernetes.io/zone: ZONE_C }
