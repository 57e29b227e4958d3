{{- $it := dict "top" $ "role" "founder" }}
{{- $name := include "reshard.name" $it -}}
# This founds the cluster and makes its Secrets. At an upgrade it only replaces Secrets that are missing. It is no hook, since
# `helm install --wait` runs hooks only once the pods are ready, and they wait for this.
apiVersion: batch/v1
kind: Job
metadata:
  # A Job can't be changed, so each revision has its own. Tools that only render the chart always give revision 1.
  name: {{ $name }}-{{ list .Release.Revision .Chart.Version .Values | toJson | sha256sum | trunc 8 }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "reshard.labels" $it }}
spec:
  backoffLimit: 100
  template:
    metadata: { labels: {{ include "reshard.labels" $it }} }
    spec:
      restartPolicy: OnFailure
      serviceAccountName: {{ $name }}
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.voters.nodeSelector }}
      tolerations: {{ toJson .Values.voters.tolerations }}
      securityContext: { runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532 }
      containers:
        - name: found
          {{- include "reshard.container" $ | nindent 10 }}
          command: [reshard, kubernetes, found, {{ quote .Release.Name }}, --namespace={{ .Release.Namespace }}]
          args:
            - --voters={{ include "reshard.addresses" (dict "top" $ "role" "voter") }}
            {{- if not .Values.stores.scratch }}
            - --stores={{ include "reshard.addresses" (dict "top" $ "role" "store") }}
            {{- end }}
            {{- if .Values.plain }}
            - --plain
            {{- end }}
          resources: { requests: { cpu: 100m, memory: 256Mi }, limits: { memory: 256Mi } }
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
rules:
  # Kubernetes can't limit `create` to some names.
  - { apiGroups: [""], resources: [secrets], verbs: [create] }
  - { apiGroups: [""], resources: [secrets], verbs: [delete], resourceNames: [{{ .Release.Name }}-founding] }
  - apiGroups: [""]
    resources: [secrets]
    verbs: [get]
    resourceNames:
      {{- range list "founding" "admin" "node" "stager" "writer" "reader" }}
      - {{ $.Release.Name }}-{{ . }}
      {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }} }
subjects: [{ kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }} }]
