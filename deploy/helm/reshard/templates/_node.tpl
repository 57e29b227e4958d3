{{/* These take `top`, `role`, and `values`, which is that role's section of the values. */}}

{{- define "reshard.claim" -}}
accessModes: [ReadWriteOnce]
resources: { requests: { storage: {{ .values.disk }} } }
{{- with .values.storageClass }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

{{/* The pod of a voter, a store or a stager. */}}
{{- define "reshard.node" -}}
{{- $isVoter := eq .role "voter" }}
{{- $isStager := eq .role "stager" }}
{{- $certificate := .top.Values.http.tlsSecret }}
{{- $http := printf "port: http, scheme: %s" (empty $certificate | ternary "HTTP" "HTTPS") -}}
metadata:
  labels: {{ include "reshard.labels" . }}
  annotations: {{ merge (dict "kubectl.kubernetes.io/default-container" "node") .values.podAnnotations | toJson }}
spec:
  serviceAccountName: {{ include "reshard.name" . }}
  automountServiceAccountToken: false
  # Services would add RESHARD_* variables of their own.
  enableServiceLinks: false
  imagePullSecrets: {{ toJson .top.Values.image.pullSecrets }}
  priorityClassName: {{ quote .values.priorityClassName }}
  tolerations: {{ toJson .values.tolerations }}
  {{- if $isVoter }}
  securityContext:
    { runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch }
  {{- else }}
  # The kubelet makes the socket's folder, in which only root may write.
  securityContext: { runAsUser: 0 }
  {{- end }}
  {{- if eq .role "store" }}
  # A store that stops first writes the versions that it has only in memory to its disk.
  terminationGracePeriodSeconds: 3600
  {{- end }}
  {{- if $isStager }}
  nodeSelector: {{ include "reshard.stagerMachines" .top }}
  {{- else }}
  nodeSelector: {{ toJson .values.nodeSelector }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector: { matchLabels: {{ include "reshard.labels" . }} }
      {{- with .top.Values.places.rackLabel }}
      preferredDuringSchedulingIgnoredDuringExecution:
        - weight: 100
          podAffinityTerm:
            topologyKey: {{ quote . }}
            labelSelector: { matchLabels: {{ include "reshard.labels" $ }} }
      {{- end }}
  {{- end }}
  initContainers:
    - name: place
      {{- include "reshard.container" .top | nindent 6 }}
      command: [reshard, kubernetes, place, $(MACHINE), --out=/run/settings/node.toml]
      args:
        - --site-label={{ .top.Values.places.siteLabel }}
        - --rack-label={{ .top.Values.places.rackLabel }}
      env: [{ name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }]
      resources: { requests: { cpu: 100m, memory: 256Mi }, limits: { memory: 256Mi } }
      volumeMounts:
        - { name: settings, mountPath: /run/settings }
        - { name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true }
  containers:
    - name: node
      {{- include "reshard.container" .top | nindent 6 }}
      command: [reshard, node, --dir=/var/lib/reshard, --config=/run/settings/node.toml, --log-json]
      args:
        - --listen=0.0.0.0:7400
        - --http=0.0.0.0:7480
        {{- if $isStager }}
        - --advertise=$(POD_IP):7400
        - --spill-disk={{ .values.disk }}B
        {{- else }}
        - --advertise=$(POD).{{ include "reshard.domain" . }}
        - --{{ .role }}
        {{- end }}
        {{- if eq .role "store" }}
        - --disk={{ .values.disk }}B
        - --scratch={{ .values.scratch }}
        {{- end }}
        # Any user may connect, and still has to prove a credential.
        - --socket-mode=666
        {{- if $certificate }}
        - --http-cert=/run/http/tls.crt
        - --http-key=/run/http/tls.key
        {{- end }}
        {{- range .values.args }}
        - {{ quote . }}
        {{- end }}
      env:
        - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
        - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
        - { name: RESHARD_HOST_ID, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
        - { name: RESHARD_SOCKET, value: /run/reshard/node.sock }
        - {{ include "reshard.url" (dict "top" .top "role" (ternary "stager" "node" $isStager)) }}
        {{- range .values.env }}
        - {{ toJson . }}
        {{- end }}
      envFrom: {{ toJson .values.envFrom }}
      ports: [{ name: reshard, containerPort: 7400 }, { name: http, containerPort: 7480 }]
      # Staging buffers count against this container, not against the readers that map them.
      resources:
        requests: { cpu: {{ quote .values.cpu }}, memory: {{ .values.memory }} }
        limits: { memory: {{ .values.memory }} }
      # A node that waits for `reshard format` is live and unready. A store answers only once it has read the header of each
      # of its files. Killing it would begin that again, so it gets a day.
      startupProbe: { httpGet: { path: /healthz, {{ $http }} }, timeoutSeconds: 5, periodSeconds: 2, failureThreshold: 43200 }
      livenessProbe: { httpGet: { path: /healthz, {{ $http }} }, timeoutSeconds: 5, failureThreshold: 12 }
      readinessProbe:
        httpGet: { path: /readyz, {{ $http }} }
        timeoutSeconds: 5
        periodSeconds: 2
        {{- if not $isStager }}
        initialDelaySeconds: {{ .top.Values.dnsCacheSeconds }}
        {{- end }}
      volumeMounts:
        - { name: data, mountPath: /var/lib/reshard }
        - { name: reshard-socket, mountPath: /run/reshard }
        - { name: settings, mountPath: /run/settings, readOnly: true }
        {{- if $certificate }}
        - { name: http, mountPath: /run/http, readOnly: true }
        {{- end }}
  volumes:
    - { name: settings, emptyDir: {} }
    # Only the first container may call the API server.
    - name: account
      projected:
        sources:
          - serviceAccountToken: { path: token }
          - configMap: { name: kube-root-ca.crt }
    {{- if $isVoter }}
    - { name: reshard-socket, emptyDir: {} }
    {{- else }}
    - {{ include "reshard.socketVolume" . | fromYaml | toJson }}
    {{- end }}
    {{- if $certificate }}
    - { name: http, secret: { secretName: {{ quote $certificate }} } }
    {{- end }}
    {{- if $isStager }}
    # An emptyDir would be on the kubelet's disk, which evicts pods at 10% free, and its `sizeLimit` can't see spill files,
    # which have no names.
    - name: data
      ephemeral:
        volumeClaimTemplate:
          spec: {{- include "reshard.claim" . | nindent 12 }}
    {{- end }}
{{- end }}
