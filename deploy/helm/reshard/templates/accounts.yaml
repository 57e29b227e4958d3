{{- $roles := list "voter" "store" "stager" }}
{{- $places := printf "reshard:%s:%s:places" .Release.Namespace .Release.Name }}
{{- range $role := $roles }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "reshard.metadata" (dict "top" $ "role" $role) | nindent 2 }}
  annotations: {{ toJson (get $.Values (print $role "s")).serviceAccountAnnotations }}
{{- end }}
---
# A pod reads its machine's labels.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: { name: {{ quote $places }} }
rules: [{ apiGroups: [""], resources: [nodes], verbs: [get] }]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: { name: {{ quote $places }} }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ quote $places }} }
subjects:
  {{- range $role := $roles }}
  - kind: ServiceAccount
    name: {{ include "reshard.name" (dict "top" $ "role" $role) }}
    namespace: {{ quote $.Release.Namespace }}
  {{- end }}
