# A cluster of three nodes. docs/containers.md says how to found it.
apiVersion: v1
kind: Service
metadata:
  name: tidewell-nodes
spec:
  clusterIP: None
  # No pod is ready before it has reached the others.
  publishNotReadyAddresses: true
  selector: { app: tidewell }
  ports:
    - { name: https, port: 7400 }
    - { name: nodes, port: 7401 }
---
apiVersion: v1
kind: Service
metadata:
  name: tidewell
spec:
  selector: { app: tidewell }
  ports:
    - { name: https, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidewell
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tidewell }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewell
spec:
  serviceName: tidewell-nodes
  replicas: 3
  # A store in a new pod waits for the others, so a start in order would never get past the first.
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  minReadySeconds: 10
  selector:
    matchLabels: { app: tidewell }
  template:
    metadata:
      labels: { app: tidewell }
    spec:
      terminationGracePeriodSeconds: 30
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
                matchLabels: { app: tidewell }
      containers:
        - name: tidewell
          image: tidewell:0.7.0
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: DOMAIN, value: tidewell-nodes.$(NAMESPACE).svc }
          args:
            - node
            - --role=both
            - --name=$(POD)
            - --machine=$(MACHINE)
            - --data=/data/node
            - --memory=1GiB
            - --threads=2
            - --listen=0.0.0.0:7401
            - --http=0.0.0.0:7400
            - --advertise=$(POD).$(DOMAIN):7401
            - --seed=tidewell-0.$(DOMAIN):7401,tidewell-1.$(DOMAIN):7401,tidewell-2.$(DOMAIN):7401
            - --secret-file=/etc/tidewell/secrets/1
            - --tls-cert=/etc/tidewell/tls/tls.crt
            - --tls-key=/etc/tidewell/tls/tls.key
            # Programs may send requests to the public hosts that their `can` names. Add a line for each other host.
            - --allow-host=public
          ports:
            - { name: https, containerPort: 7400 }
            - { name: nodes, containerPort: 7401 }
          resources:
            requests: { cpu: "2", memory: 3Gi }
            limits: { memory: 3Gi }
          # A store listens only once it has opened its data.
          startupProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          # Not /readyz: a store that waits for the others must stay up for them.
          livenessProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /healthz }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 5
          lifecycle:
            # Until the Service has stopped sending clients here.
            preStop:
              exec: { command: [sleep, "5"] }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            # For `tidewell backup` and the other commands, when they are run in a pod.
            - { name: tmp, mountPath: /tmp }
            - { name: secrets, mountPath: /etc/tidewell/secrets, readOnly: true }
            - { name: tls, mountPath: /etc/tidewell/tls, readOnly: true }
      volumes:
        - name: tmp
          emptyDir: {}
        - name: secrets
          secret: { secretName: tidewell }
        - name: tls
          secret: { secretName: tidewell-tls }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
