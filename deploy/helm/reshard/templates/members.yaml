{{- /*
Voters don't store, and stores don't vote. Kubernetes updates the two sets at the same time, and that must never take away
two voters or both copies of an extent.
*/}}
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
