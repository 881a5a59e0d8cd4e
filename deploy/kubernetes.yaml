# Three query nodes and two indexers. The tests check this example against Kubernetes' schemas,
# but it has never been applied to a cluster.
#
# Set the image, the catalog and the storage class, give each service account its policy from
# policies/, and then:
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
# For clients. To change to a new release, start its StatefulSet under another name and label, and
# then change this selector: see docs/operations.md.
apiVersion: v1
kind: Service
metadata: { name: lakepin }
spec:
  selector: { app: lakepin-blue }
  ports: [{ name: http, port: 7470 }]
---
# For --join: a node finds its peers before it is ready.
apiVersion: v1
kind: Service
metadata: { name: lakepin-blue }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: lakepin-blue }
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
kind: StatefulSet
metadata: { name: lakepin-blue }
spec:
  replicas: 3
  serviceName: lakepin-blue
  # A first pod that had to be ready before the second would copy the whole index. Updates still go
  # one by one, each when the last pod is ready, which is when it has copied its share.
  podManagementPolicy: Parallel
  persistentVolumeClaimRetentionPolicy: { whenDeleted: Delete, whenScaled: Delete }
  selector:
    matchLabels: { app: lakepin-blue }
  template:
    metadata:
      labels: { app: lakepin-blue }
    spec:
      serviceAccountName: lakepin-query
      # The image's user, who must be able to write to the volume.
      securityContext: { fsGroup: 65532 }
      # The variables that describe the service `lakepin` would start with LAKEPIN_ too.
      enableServiceLinks: false
      # The handover, the longest deadline of a query, and the saving of the cache.
      terminationGracePeriodSeconds: 380
      # Each new connection to the store would otherwise try every search domain first.
      dnsConfig: { options: [{ name: ndots, value: "2" }] }
      topologySpreadConstraints:
        # Pods can still be added while a zone is down.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: lakepin-blue }
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: { app: lakepin-blue }
      containers:
        - name: lakepin
          image: lakepin
          args:
            - serve
            # The pod's own address works for IPv4 and IPv6 alike.
            - --listen=$(POD_IP):7470
            - --join=lakepin-blue:7470
            - --node-name=$(POD_NAME)
            - --zone=$(ZONE)
            - --threads=4
            - --cache-memory=4GiB
            - --cache-disk=50GiB
            - --cache-dir=/cache
            - --drain-ms=10000
            - --handover-ms=300000
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            # Kubernetes 1.35 and later copy this label from the machine. Before that, run one
            # StatefulSet in each zone, and name the zone in its arguments.
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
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
            # The limit covers the page cache too, which should hold what the node owns first.
            requests: { cpu: 4, memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          # `mine` spills its rows to /tmp.
          volumeMounts: [{ name: cache, mountPath: /cache }, { name: spill, mountPath: /tmp }]
      volumes: [{ name: spill, emptyDir: {} }]
  volumeClaimTemplates:
    - metadata: { name: cache }
      spec:
        # Local SSDs. If a machine is gone for good, delete its pod and that pod's claim.
        storageClassName: local-ssd
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 55Gi } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: lakepin-query }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: lakepin-blue }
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
