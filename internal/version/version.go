// Package version holds the release number, so that a build from a plain clone reports it.
package version

// Number is the release that this source tree builds. .goreleaser.yaml reads it from this file.
const Number = "0.3.0"
