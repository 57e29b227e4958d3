# Five voters that also store, a stager on each inference host, and a worker that uses it.
#
# NOT RUN on Kubernetes: its API server (1.34) accepts it, and the tests run its commands and probes. It needs an image
# called `reshard` with the wheel installed, and http.crt and http.key from docs/operations/monitoring.md. Before applying it:
#
#   reshard init --dir urls --voters "$(seq -s, -f 'reshard-%g.reshard:7400' 0 4)"
#   kubectl create secret generic reshard-urls --from-file=urls/{node,stager,reader}.url
#   kubectl create secret tls reshard-http --cert=http.crt --key=http.key
#
# The pods then wait. Give the first the log that founds the cluster, and format them all, once:
#
#   kubectl cp urls/catalog reshard-0:/data/catalog
#   kubectl exec -i reshard-0 -- reshard format --url-file /dev/stdin $(seq -f 'reshard-%g.reshard:7400' 0 4) <urls/admin.url
#
# A pod that gets a new volume waits in the same way. Never format in a pod's own command: its disk may only be late.
apiVersion: v1
kind: Service
metadata: { name: reshard }
spec:
  clusterIP: None
  # Voters must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: { app: reshard-store }
  ports: [{ name: reshard, port: 7400 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: reshard }
spec:
  serviceName: reshard
  replicas: 5
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: reshard-store } }
  template:
    metadata: { labels: { app: reshard-store } }
    spec:
      # A store that stops first writes the versions that it has only in memory to its disk.
      terminationGracePeriodSeconds: 3600
      # Otherwise the service called `reshard` would add RESHARD_* variables of its own.
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: reshard-store } }
      containers:
        - name: node
          image: reshard
          command: [reshard, node, --voter, --store, --dir=/data, --url-file=/urls/node.url, --log-json]
          args:
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).reshard:7400
            - --http=0.0.0.0:7480
            - --http-cert=/http/tls.crt
            - --http-key=/http/tls.key
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: RESHARD_HOST_ID, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          # With no request, a store would be the first pod to be evicted. Its cache takes a quarter of the limit.
          resources: { requests: { cpu: 8, memory: 128G }, limits: { memory: 128G } }
          # A pod that waits for `reshard format` is live and unready. A store answers only once it has read the header of each
          # of its files. Killing it would begin that again, so it gets a day.
          startupProbe:
            { httpGet: { scheme: HTTPS, path: /healthz, port: 7480 }, timeoutSeconds: 5, failureThreshold: 8640 }
          livenessProbe:
            { httpGet: { scheme: HTTPS, path: /healthz, port: 7480 }, timeoutSeconds: 5, failureThreshold: 12 }
          readinessProbe: { httpGet: { scheme: HTTPS, path: /readyz, port: 7480 }, timeoutSeconds: 5 }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: urls, mountPath: /urls, readOnly: true }
            - { name: http, mountPath: /http, readOnly: true }
      volumes:
        - { name: http, secret: { secretName: reshard-http, defaultMode: 0400 } }
        - name: urls
          secret: { secretName: reshard-urls, defaultMode: 0400, items: [{ key: node.url, path: node.url }] }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 500Gi } } }
---
# A store that has started is ready only once every extent has two copies, so this also waits for repair.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: reshard }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: reshard-store } }
---
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: reshard-stager }
spec:
  selector: { matchLabels: { app: reshard-stager } }
  template:
    metadata: { labels: { app: reshard-stager } }
    spec:
      nodeSelector: { pool: inference }
      # A stager asks for no GPU, so nothing else would let it onto the hosts that have them.
      tolerations:
        - { key: nvidia.com/gpu, operator: Exists, effect: NoSchedule }
        - { key: amd.com/gpu, operator: Exists, effect: NoSchedule }
      enableServiceLinks: false
      containers:
        - name: node
          image: reshard
          command: [reshard, node, --dir=/data, --url-file=/urls/stager.url, --log-json]
          args:
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_IP):7400
            - --http=0.0.0.0:7480
            - --http-cert=/http/tls.crt
            - --http-key=/http/tls.key
            - --socket=/run/reshard/node.sock
            - --socket-mode=666
            - --stage-memory=290GB
            - --spill-disk=145GB
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: RESHARD_HOST_ID, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          # Staging buffers count against this container, not against the workers that map them.
          resources: { requests: { cpu: 4, memory: 300G }, limits: { memory: 300G } }
          readinessProbe: { httpGet: { scheme: HTTPS, path: /readyz, port: 7480 }, timeoutSeconds: 5 }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: socket, mountPath: /run/reshard }
            - { name: urls, mountPath: /urls, readOnly: true }
            - { name: http, mountPath: /http, readOnly: true }
      volumes:
        - { name: http, secret: { secretName: reshard-http, defaultMode: 0400 } }
        # Spill files get a volume of their own, best on a local disk. An emptyDir is on the kubelet's disk, which evicts
        # pods at 10% free, and its `sizeLimit` can't see spill files, which have no names.
        - name: data
          ephemeral:
            volumeClaimTemplate: { spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 160G } } } }
        - { name: socket, hostPath: { path: /run/reshard, type: DirectoryOrCreate } }
        - name: urls
          secret: { secretName: reshard-urls, defaultMode: 0400, items: [{ key: stager.url, path: stager.url }] }
---
apiVersion: v1
kind: Pod
metadata: { name: worker }
spec:
  nodeSelector: { pool: inference }
  tolerations: [{ key: nvidia.com/gpu, operator: Exists, effect: NoSchedule }]
  containers:
    - name: worker
      image: your-inference-server
      env:
        - { name: RESHARD_SOCKET, value: /run/reshard/node.sock }
        - { name: RESHARD_URL, valueFrom: { secretKeyRef: { name: reshard-urls, key: reader.url } } }
      volumeMounts: [{ name: socket, mountPath: /run/reshard }]
  volumes:
    - { name: socket, hostPath: { path: /run/reshard, type: Directory } }
