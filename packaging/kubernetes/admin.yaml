# A place to run `semel`, which must reach each node by its name. Only this pod has the operator's token.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: admin
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: semel-admin
  template:
    metadata:
      labels:
        app.kubernetes.io/name: semel-admin
    spec:
      terminationGracePeriodSeconds: 1
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: admin
          image: semel
          command: [sleep, infinity]
          envFrom:
            - secretRef: { name: semel-environment, optional: true }
          resources:
            requests: { cpu: 10m, memory: 128Mi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/semel/config }
            - { name: certs, mountPath: /etc/semel/certs }
      volumes:
        - { name: config, configMap: { name: semel } }
        - name: certs
          projected:
            sources:
              - secret: { name: semel-shared }
              - secret: { name: semel-operator }
