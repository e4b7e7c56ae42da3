package manifest

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoSyntaxIsIgnored(t *testing.T) {
	const policy = "# ü!\nkind: Policy\nname: p\naction: dial\nidentities: {all: true}\nservices: "
	const provider = "kind: OidcProvider\nname: corp\nissuer: https://login.example\naudience: a\nrequired_claims: "
	for text, expected := range map[string]string{
		policy + "!not {any_of: [secret]}":       `f:6: YAML tag "!not"`,
		policy + "! {any_of: [secret]}":          `f:6: YAML tag "!"`,
		policy + "!\n  any_of: [secret]":         `f:6: YAML tag "!"`,
		policy + "{any_of: [ü, &a ! secret]}":    `f:6: YAML tag "!"`,
		policy + "{any_of: [!!binary YQ==]}":     `f:6: YAML tag "!!binary"`,
		policy + "{all: true}\n--- !!null\na: b": `f:7: YAML tag "!!null"`,
		provider:                                 "f:5: required_claims has no value",
		provider + "{}":                          "f:5: required_claims has no value",
		provider + "[]":                          "f:5: required_claims has no value",
		provider + "{hd: a, hd: b}":              `f:5: field "hd" repeats`,
	} {
		_, err := Parse("f", []byte(text))
		expectInvalid(t, text, err, expected)
	}
	parseValid(t, []byte(policy+"!!map {any_of: [!!str 007]}\n---\n"+provider+"{team: '! a', site: a ! b}"))
}

func TestRequestSizeDoesNotDependOnTheFileName(t *testing.T) {
	const objectCount = 2000
	fileName := strings.Repeat("directory/", 100) + "network.yaml"
	var text []byte
	for index := range objectCount {
		text = fmt.Appendf(text, "- {kind: Identity, name: i%d}\n", index)
	}
	transaction, err := Parse(fileName, append(text, "- {kind: Policy, name: p, action: dial, identities: {all: true}, services: {names: [absent]}}"...))
	if err != nil {
		t.Fatal(err)
	}
	aliases := ShortenSources(transaction)
	if size, limit := transaction.SizeVT(), maxFileNameBytes+30*objectCount; size > limit {
		t.Errorf("size=%d, expected at most %d", size, limit)
	}
	expectInvalid(t, "dangling name", aliases.ExpandError(Check(transaction)), fileName+":2001: ")
}
