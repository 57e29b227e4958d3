{{- $it := dict "top" $ "role" "stager" "values" .Values.stagers -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
spec:
  # While a stager is away, its machine's readers pull from the stores.
  updateStrategy: { rollingUpdate: { maxUnavailable: 10% } }
  selector: { matchLabels: {{ include "reshard.labels" $it }} }
  template: {{- include "reshard.node" $it | nindent 4 }}
