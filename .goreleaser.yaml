# Build without publishing: goreleaser release --snapshot --clean
version: 2
project_name: holdfast

before:
  hooks:
    - sh -c 'mkdir -p out/completions && for shell in bash zsh fish; do go run ./cmd/holdfast completion $shell > out/completions/holdfast.$shell || exit 1; done'

builds:
  - main: ./cmd/holdfast
    env: [CGO_ENABLED=0]
    flags: [-trimpath]
    ldflags: ["-s -w"]
    goos: [linux, darwin, windows, android]
    goarch: [amd64, arm64]
    # Android on amd64 cannot be linked without a C toolchain.
    ignore: [{goos: android, goarch: amd64}]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - formats: [tar.gz]
    format_overrides: [{goos: windows, formats: [zip]}]
    files: [LICENSE, CHANGELOG.md, docs/*.md, docs/internals/*.md, deploy/systemd/*, deploy/prometheus/alerts.yaml, deploy/grafana/*]

nfpms:
  - formats: [deb, rpm]
    file_name_template: "{{ .ConventionalFileName }}"
    description: Private overlay network whose control plane survives losing quorum
    homepage: https://github.com/wirrin-logistics/holdfast
    maintainer: Wirrin Logistics
    license: Apache-2.0
    section: net
    contents:
      - {src: deploy/systemd/*, dst: /usr/lib/systemd/system/}
      - {dst: /etc/holdfast, type: dir}
      - {src: docs/*.md, dst: /usr/share/doc/holdfast/}
      - {src: docs/internals/*.md, dst: /usr/share/doc/holdfast/internals/}
      - {src: deploy/prometheus/alerts.yaml, dst: /usr/share/holdfast/alerts.yaml}
      - {src: deploy/grafana/holdfast.json, dst: /usr/share/holdfast/dashboard.json}
      - {src: LICENSE, dst: /usr/share/doc/holdfast/copyright}
      - {src: out/completions/holdfast.bash, dst: /usr/share/bash-completion/completions/holdfast}
      - {src: out/completions/holdfast.fish, dst: /usr/share/fish/vendor_completions.d/holdfast.fish}
      - {src: out/completions/holdfast.zsh, dst: /usr/share/zsh/vendor-completions/_holdfast, packager: deb}
      - {src: out/completions/holdfast.zsh, dst: /usr/share/zsh/site-functions/_holdfast, packager: rpm}
    scripts:
      postinstall: deploy/package/postinstall.sh
      preremove: deploy/package/preremove.sh
    overrides:
      deb:
        dependencies: [passwd]
      rpm:
        dependencies: [shadow-utils]

changelog:
  disable: true

# The packages need no Git tag. A test keeps this equal to Number in internal/version.
snapshot:
  version_template: 0.5.1
