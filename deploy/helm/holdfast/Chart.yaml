apiVersion: v2
name: holdfast
description: Hosts services on a Holdfast network, or runs its edge routers
type: application
version: 0.5.1
kubeVersion: ">=1.27.0-0"
