{{- /*
Voters don't store, and stores don't vote. Kubernetes updates the two sets at the same time, and that must never take away
two voters or both copies of an extent.
*/}}
{{- if and .Release.IsInstall (lt (int .Values.voters.replicas) 3) (not .Values.fewVoters) }}
{{- if not (lookup "v1" "Secret" .Release.Namespace (print .Release.Name "-admin")) }}
{{- fail "the loss of one of so few voters stops the cluster or loses it; raise voters.replicas to 3 or 5, or set fewVoters" }}
{{- end }}
{{- end }}
{{- range $role := list "voter" "store" }}
{{- $it := dict "top" $ "role" $role "values" (get $.Values (print $role "s")) }}
---
apiVersion: v1
kind: Service
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {{ include "reshard.labels" $it }}
  ports: [{ name: reshard, port: 7400 }, { name: http, port: 7480 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "reshard.metadata" $it | nindent 2 }}
spec:
  serviceName: {{ include "reshard.name" $it }}
  replicas: {{ $it.values.replicas }}
  # No node gets ready alone. An update still takes one pod at a time.
  podManagementPolicy: Parallel
  selector: { matchLabels: {{ include "reshard.labels" $it }} }
  template: {{- include "reshard.node" $it | nindent 4 }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: {{- include "reshard.claim" $it | nindent 8 }}
---
# A voter is ready once it has caught up, and a store once every extent has its copies. So this also waits for repair.
{{ include "reshard.oneAtATime" $it }}
{{- end }}
