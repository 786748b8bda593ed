# Each manager of the parvol cluster, as host:port.
managers: []

# What `make image` builds. It has the driver and the sidecars.
image:
  repository: localhost/parvol-csi
  tag: ""  # the chart's appVersion
  pullPolicy: IfNotPresent
  pullSecrets: []

tls:
  enabled: true
  # A Secret in the release's namespace, with the three files of `parvol tls issue admin`.
  adminSecret: parvol-admin
  # The directory on each node that has its `parvol tls issue host NODE`.
  hostDirectory: /etc/parvol/host-tls

# For nodes that are never resumed from an image of their memory. See `never_restored` in docs/configuration.md.
neverRestored: false

controller:
  # With one, no database moves when that one's node dies.
  replicas: 2
  # It has the admin's credential, so it stays off the nodes that run other people's pods.
  nodeSelector:
    node-role.kubernetes.io/control-plane: ""
  tolerations:
    - key: node-role.kubernetes.io/control-plane
      operator: Exists
  # Whether to delete the pods whose node or mount has died, so that they are made again.
  deletePods: true

node:
  # The nodes that may use volumes. Each needs a credential.
  nodeSelector: {}
  kubeletDirectory: /var/lib/kubelet

storageClass:
  create: true
  name: parvol
  isDefault: false
  reclaimPolicy: Delete
  parameters: {}
