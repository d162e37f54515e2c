# One zone's nodes. Each folder zone-* gives it a zone, a size and its ordinals.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: semel
spec:
  serviceName: nodes
  # No node is ready until most are running.
  podManagementPolicy: Parallel
  # Each zone's set would roll by itself, which would stop three of five nodes at once.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/name: semel
  template:
    metadata:
      labels:
        app.kubernetes.io/name: semel
    spec:
      # A node takes up to 25 s to hand its groups over.
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: semel
      containers:
        - name: semel
          image: semel
          args: [node, --id=$(NODE_ID), --data=/var/lib/semel/data, --bind=0.0.0.0]
          env:
            - name: NODE_ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            # A pod comes back at another address, and Java would keep the old one for 30 s.
            - name: SEMEL_JAVA_OPTS
              value: -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1
          envFrom:
            - secretRef: { name: semel-environment, optional: true }
          ports:
            - { name: https, containerPort: 7001 }
            - { name: peer, containerPort: 7101 }
          startupProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          # There is no limit on CPU, since throttling pauses a primary.
          resources:
            requests: { cpu: "2", memory: 6Gi }
            limits: { memory: 6Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/semel }
            - { name: config, mountPath: /etc/semel/config }
            - { name: certs, mountPath: /etc/semel/certs }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: semel } }
        - { name: tmp, emptyDir: {} }
        - name: certs
          projected:
            sources:
              - secret: { name: semel-shared }
              - secret: { name: semel-nodes }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
