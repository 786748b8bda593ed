apiVersion: v2
name: parvol
description: A CSI driver for an existing parvol cluster
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.29.0-0"
