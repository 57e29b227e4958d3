# docs/operations/kubernetes.md is the guide to this chart.

image:
  # Where you have pushed the image of this repository's Dockerfile.
  repository: reshard
  # The default is the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  # Such as [{name: my-registry}].
  pullSecrets: []

# Use no TLS between hosts. It counts only at the founding.
plain: false

# Allow one or two voters, though the loss of one then stops the cluster, or loses all its versions.
fewVoters: false

# The labels of Kubernetes nodes that give `--site` and `--rack`. A node without the label has no site, or no rack.
places:
  siteLabel: topology.kubernetes.io/region
  rackLabel: topology.kubernetes.io/zone

# How long the Kubernetes cluster's DNS may give a replaced pod's old address. A voter or a store stays unready for this long
# after it starts, so that the next one isn't taken away before all hosts can reach it.
dnsCacheSeconds: 30

http:
  # A Secret of the type kubernetes.io/tls. Other hosts get the metrics and the status page only with one.
  tlsSecret: ""

# Voters keep the catalog. Each needs a machine with no other voter.
voters:
  replicas: 5
  cpu: 1
  # Both the request and the limit. A node's budgets follow from it.
  memory: 2Gi
  disk: 16Gi
  # The default is the Kubernetes cluster's.
  storageClass: ""
  # Further flags of `reshard node`.
  args: []
  env: []
  envFrom: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  serviceAccountAnnotations: {}

# Stores keep the versions. Each needs a machine with no other store.
stores:
  replicas: 3
  cpu: 4
  # A quarter of it is the cache.
  memory: 16Gi
  disk: 500Gi
  storageClass: ""
  # For volumes that die with their machine: an empty one formats itself, and gives up what its predecessor held.
  scratch: false
  args: []
  env: []
  envFrom: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  serviceAccountAnnotations: {}

# A stager pulls versions for the readers on its machine.
stagers:
  cpu: 2
  # Half of it stages whole versions. Those that don't fit go to the disk.
  memory: 24Gi
  disk: 160Gi
  storageClass: ""
  args: []
  env: []
  envFrom: []
  # The default is {reshard/stager: "true"}.
  nodeSelector: {}
  # A stager asks for no GPU, so nothing else would let it onto the machines that have them.
  tolerations:
    - { key: nvidia.com/gpu, operator: Exists, effect: NoSchedule }
    - { key: amd.com/gpu, operator: Exists, effect: NoSchedule }
  priorityClassName: ""
  podAnnotations: {}
  serviceAccountAnnotations: {}

# Each entry is a Deployment of an inference engine on the stagers' machines, with a follower in each pod, and a Service.
engines: {}
#  policy:
#    model: policy
#    replicas: 8
#    port: 8000
#    follow: [--max-paused=2]     # further flags of `reshard follow`
#    container: {image: ..., command: [...], resources: {...}}
#    pod: {volumes: [...]}        # further fields of the pod's spec
