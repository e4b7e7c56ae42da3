# docs/kubernetes.md explains these values.

# The image that deploy/Containerfile builds, with its tag. Required.
image: ""
imagePullSecrets: []

# host or router.
role: host
replicas: 2

# The Secret whose key "token" holds a reusable enrollment key. Required. Only a replica's first start reads it.
enrollmentSecret: ""
# Precedes the pod's name in the replica's Holdfast name. The default is the namespace and a hyphen.
namePrefix: ""

host:
  # Each has a name, and a target (HOST:PORT or udp://HOST:PORT) or forward: true. healthURL and proxyProtocol are optional.
  services: []
  # The names of the routers to use. The default is any that policy permits.
  routers: []
  region: ""
  drainTimeoutSeconds: 30

router:
  port: 7444
  # Advertises the node's address, for devices outside the Kubernetes cluster.
  hostNetwork: false

metricsPort: 9470
storage:
  # The default is the cluster's default class.
  className: ""
  size: 1Gi
resources:
  requests: {cpu: 100m, memory: 128Mi}
nodeSelector: {}
tolerations: []
