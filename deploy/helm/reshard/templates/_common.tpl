{{/* Most of these take a dict of `top`, the chart's context, and `role`, such as "voter". */}}

{{- define "reshard.name" -}}
{{- if gt (len .top.Release.Name) 40 }}{{ fail "the release's name may have 40 characters, since pods' labels add to it" }}{{ end -}}
{{ .top.Release.Name }}-{{ .role }}
{{- end }}

{{- define "reshard.labels" -}}
{ app.kubernetes.io/name: reshard, app.kubernetes.io/instance: {{ quote .top.Release.Name }}, app.kubernetes.io/component: {{ .role }} }
{{- end }}

{{- define "reshard.metadata" -}}
name: {{ include "reshard.name" . }}
namespace: {{ quote .top.Release.Namespace }}
labels: {{ include "reshard.labels" . }}
{{- end }}

{{/* What follows a voter's or a store's pod name in its address. It works from every namespace. */}}
{{- define "reshard.domain" -}}
{{ include "reshard.name" . }}.{{ .top.Release.Namespace }}.svc:7400
{{- end }}

{{- define "reshard.addresses" -}}
{{- range $index := until (int (get .top.Values (print .role "s")).replicas) -}}
{{ if $index }},{{ end }}{{ include "reshard.name" $ }}-{{ $index }}.{{ include "reshard.domain" $ }}
{{- end }}
{{- end }}

{{/* The folder of the socket, on the machine. */}}
{{- define "reshard.socketVolume" -}}
name: reshard-socket
hostPath: { path: /run/reshard/{{ .top.Release.Namespace }}/{{ include "reshard.name" . }}, type: DirectoryOrCreate }
{{- end }}

{{- define "reshard.url" -}}
{ name: RESHARD_URL, valueFrom: { secretKeyRef: { name: {{ include "reshard.name" . }}, key: url } } }
{{- end }}

{{- define "reshard.stagerMachines" -}}
{{ .Values.stagers.nodeSelector | default (dict "reshard/stager" "true") | toJson }}
{{- end }}

{{/* What all containers of reshard's own image share. */}}
{{- define "reshard.container" -}}
image: {{ printf "%s:%v" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "reshard.oneAtATime" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "reshard.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector: { matchLabels: {{ include "reshard.labels" . }} }
{{- end }}
