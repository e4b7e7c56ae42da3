// Package version holds the release number, so that a build from a plain clone reports it.
package version

// Number is the release that this source tree builds. .goreleaser.yaml and the Python package repeat it.
const Number = "0.5.1"
