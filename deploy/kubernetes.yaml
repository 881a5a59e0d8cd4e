# Three query nodes and two indexers. This example has never been applied to a cluster.
#
# Set the image and the catalog, give each service account its policy from policies/, and then:
#
#   kubectl create secret generic lakepin \
#     --from-literal=LAKEPIN_TOKEN="$(openssl rand -hex 32)" \
#     --from-literal=LAKEPIN_CLUSTER_KEY="$(openssl rand -hex 32)"
#   kubectl apply -f deploy/kubernetes.yaml
apiVersion: v1
kind: ConfigMap
metadata: { name: lakepin }
data:
  LAKEPIN_CATALOG: https://catalog.example.com
  AWS_REGION: us-east-1
---
apiVersion: v1
kind: ServiceAccount
metadata: { name: lakepin-query }
---
apiVersion: v1
kind: ServiceAccount
metadata: { name: lakepin-indexer }
---
# For clients.
apiVersion: v1
kind: Service
metadata: { name: lakepin }
spec:
  selector: { app: lakepin-query }
  ports: [{ name: http, port: 7470 }]
---
# For --join: a node finds its peers before it is ready.
apiVersion: v1
kind: Service
metadata: { name: lakepin-peers }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: lakepin-query }
  ports: [{ name: membership, port: 7470, protocol: UDP }]
---
# For Prometheus to find the indexers. See monitoring/.
apiVersion: v1
kind: Service
metadata: { name: lakepin-indexers }
spec:
  clusterIP: None
  selector: { app: lakepin-indexer }
  ports: [{ name: metrics, port: 7471 }]
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: lakepin-query }
spec:
  replicas: 3
  # A new node fills its caches while it is already ready.
  minReadySeconds: 30
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { app: lakepin-query }
  template:
    metadata:
      labels: { app: lakepin-query }
    spec:
      serviceAccountName: lakepin-query
      # The variables that describe the service `lakepin` would start with LAKEPIN_ too.
      enableServiceLinks: false
      # The drain, and then the longest deadline of a query.
      terminationGracePeriodSeconds: 80
      # Each segment has two owners, which should not fail together.
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          matchLabelKeys: [pod-template-hash]
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: { app: lakepin-query }
      containers:
        - name: lakepin
          image: lakepin
          args:
            - serve
            # The pod's own address works for IPv4 and IPv6 alike.
            - --listen=$(POD_IP):7470
            - --join=lakepin-peers:7470
            - --threads=4
            - --cache-memory=4GiB
            - --cache-disk=50GiB
            - --cache-dir=/cache
            - --drain-ms=10000
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
          envFrom:
            - configMapRef: { name: lakepin }
            - secretRef: { name: lakepin }
          ports:
            - { name: http, containerPort: 7470 }
            - { name: membership, containerPort: 7470, protocol: UDP }
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            timeoutSeconds: 5
          resources:
            requests: { cpu: 4, memory: 8Gi, ephemeral-storage: 55Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts: [{ name: cache, mountPath: /cache }]
      volumes: [{ name: cache, emptyDir: {} }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: lakepin-query }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: lakepin-query }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: lakepin-indexer }
spec:
  replicas: 2
  selector:
    matchLabels: { app: lakepin-indexer }
  template:
    metadata:
      labels: { app: lakepin-indexer }
    spec:
      serviceAccountName: lakepin-indexer
      enableServiceLinks: false
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: lakepin-indexer }
      containers:
        - name: lakepin
          image: lakepin
          args: [indexer, --threads=8, --memory=8GiB, "--metrics-listen=$(POD_IP):7471"]
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
          envFrom:
            - configMapRef: { name: lakepin }
            - secretRef: { name: lakepin }
          ports: [{ name: metrics, containerPort: 7471 }]
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 5
          resources:
            requests: { cpu: 8, memory: 12Gi, ephemeral-storage: 20Gi }
            limits: { memory: 12Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          # Vectors spill here while a segment is built.
          volumeMounts: [{ name: spill, mountPath: /tmp }]
      volumes: [{ name: spill, emptyDir: {} }]
