{{- $socket := include "reshard.socketVolume" (dict "top" $ "role" "stager") | fromYaml }}
{{- $mount := dict "name" $socket.name "mountPath" "/run/reshard" }}
{{- $url := include "reshard.url" (dict "top" $ "role" "reader") | fromYaml }}
{{- $env := list $url (dict "name" "RESHARD_SOCKET" "value" "/run/reshard/node.sock") }}
{{- /* The engine and its follower keep their token in a folder that only they share. */}}
{{- $shared := dict "name" "reshard-engine" "mountPath" "/run/reshard-engine" }}
{{- $env = append $env (dict "name" "RESHARD_RUNTIME_DIR" "value" "/run/reshard-engine/private") }}
{{- range $name, $engine := .Values.engines }}
{{- $it := dict "top" $ "role" (print "engine-" $name) }}
{{- $port := $engine.port | default 8000 | int }}

{{- $container := dict "name" "engine" "readinessProbe" (dict "httpGet" (dict "path" "/health" "port" $port)) }}
{{- range $key, $value := $engine.container }}{{ $_ := set $container $key $value }}{{ end }}
{{- $_ := set $container "env" (concat $env ($container.env | default list)) }}
{{- $_ := set $container "volumeMounts" (concat ($container.volumeMounts | default list) (list $mount $shared)) }}

{{- $pod := dict "enableServiceLinks" false "imagePullSecrets" $.Values.image.pullSecrets "tolerations" $.Values.stagers.tolerations }}
{{- $_ := set $pod "nodeSelector" (include "reshard.stagerMachines" $ | fromJson) }}
{{- range $key, $value := $engine.pod }}{{ $_ := set $pod $key $value }}{{ end }}
{{- $_ := set $pod "volumes" (concat ($pod.volumes | default list) (list $socket (dict "name" $shared.name "emptyDir" dict))) }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
spec:
  {{- if hasKey $engine "replicas" }}
  replicas: {{ $engine.replicas }}
  {{- end }}
  # An update needs no spare GPUs.
  strategy: { rollingUpdate: { maxSurge: 0, maxUnavailable: 1 } }
  selector: { matchLabels: {{ include "reshard.labels" $it }} }
  template:
    metadata: { labels: {{ include "reshard.labels" $it }} }
    spec:
      {{- omit $pod "containers" | toYaml | nindent 6 }}
      containers:
        {{- prepend ($pod.containers | default list) $container | toYaml | nindent 8 }}
        - name: follower
          # The engine's image has the release of reshard whose routes the engine serves.
          image: {{ quote $container.image }}
          command: [reshard, follow, {{ quote $engine.model }}, "--engine=http://127.0.0.1:{{ $port }}", --name=$(POD), --json]
          args: {{ $engine.follow | default list | toJson }}
          # It gets the engine's whole environment, since a token may come from anywhere in that.
          {{- with $container.envFrom }}
          envFrom: {{ toJson . }}
          {{- end }}
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            {{- range $container.env }}{{ if ne .name "POD" }}
            - {{ toJson . }}
            {{- end }}{{ end }}
          volumeMounts: {{ list $mount $shared | toJson }}
          securityContext: {{ $container.securityContext | default dict | toJson }}
          resources: { requests: { cpu: 100m, memory: 512Mi }, limits: { memory: 512Mi } }
---
apiVersion: v1
kind: Service
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
spec:
  selector: {{ include "reshard.labels" $it }}
  ports: [{ name: http, port: {{ $port }} }]
---
{{ include "reshard.oneAtATime" $it }}
  # A replica that waits for its first version keeps no machine from being drained.
  unhealthyPodEvictionPolicy: AlwaysAllow
{{- end }}
