image:
  # Where you pushed the release's image.
  repository: waybill
  # The default is the chart's version.
  tag: ""
  pullSecrets: []

# One StatefulSet for each zone, on the machines whose zoneLabel has that value. The first pod of each is a founder.
zones: [a, b, c]
zoneLabel: topology.kubernetes.io/zone
# Before you lower this, take the pods that will go out of the cluster with `waybill node remove`.
nodesPerZone: 1

# These count only when the cluster is founded. `waybill config` changes replicas and keepOutcomes later.
shards: 2000
replicas: 3
window: 15m
# If empty, a new cluster keeps them for 7 days.
keepOutcomes: ""

# A Secret with ca.pem, token.pub, and each node's node.pem as POD.pem.
secret: waybill
# Turns off TLS and tokens, so anyone who reaches a pod can read and write everything.
insecure: false

# A node's own budget. The pod needs about twice that, for the kernel's cache and sockets.
memory: 2GiB
resources:
  requests: {cpu: "2", memory: 4Gi}
  limits: {memory: 4Gi}

storage:
  size: 100Gi
  # Every write waits for a sync, so choose fast disks. The default is the cluster's.
  className: ""

clusterDomain: cluster.local
tolerations: []
# More flags for `waybill serve`.
extraArgs: []
