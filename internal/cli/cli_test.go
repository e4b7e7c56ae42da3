package cli

import (
	"bytes"
	"strings"
	"testing"
)

func TestExitCodesOfOfflineCommands(t *testing.T) {
	t.Setenv(identityVariable, "")
	directory := t.TempDir()
	for _, testCase := range []struct {
		name, commandLine, stdin string
		expectedCode             int
		expectedOutput           string
	}{
		{"prints the version", "version -o json", "", 0, `"go_version"`},
		{"prints shell completion", "completion bash", "", 0, "__start_holdfast"},
		{"completes kinds", "__complete get ter", "", 0, "terminators"},
		{"validates standard input", "validate -f -", "kind: Service\nname: wms\n", 0, "1 object is valid and 0 assertions hold."},
		{"names the line of an unknown field", "validate -f -", "kind: Service\ntitle: wms\n", 2, "standard input:2:"},
		{"rejects an unknown command", "aply", "", 2, "apply"},
		{"rejects an unknown subcommand", "cluster stats", "", 2, "stats"},
		{"rejects a missing subcommand", "cluster", "", 2, "requires a subcommand"},
		{"rejects an unknown flag", "get services --bogus", "", 2, "--bogus"},
		{"rejects an unknown format", "version -o xml", "", 2, "table|json|yaml"},
		{"rejects a missing flag", "enroll --token x", "", 2, `"out"`},
		{"rejects a missing argument", "delete service", "", 2, "2 arg"},
		{"shows the expected arguments", "explain", "", 2, "holdfast explain IDENTITY [SERVICE]"},
		{"rejects an unknown audit type", "audit --type denials", "", 2, "expected one of: circuit"},
		{"rejects a negative period", "audit --since -1h", "", 2, "--since=-1h"},
		{"rejects a search for logins", "audit --type login --no-follow", "", 2, "not stored"},
		{"rejects a missing identity", "get services", "", 2, "--identity"},
		{"rejects two proxy modes", "proxy --socks5 --service wms --listen 127.0.0.1:0", "", 2, "socks5"},
		{"rejects a malformed token", "enroll --token x --out " + directory + "/identity", "", 2, "token"},
		{"rejects a raised limit", "dev --session-ttl 11m --dir " + directory, "", 2, "11m"},
		{"rejects a limit under 5s", "dev --max-isolation 4s --dir " + directory, "", 2, "4s"},
		{"rejects a malformed member", "cluster init --member c1,east --out " + directory, "", 2, memberSyntax},
		{"rejects an unconfirmed recovery", "cluster recover --survivors c4 --data-dir " + directory, "", 2, "--confirm"},
		{"rejects a missing config file", "controller run --config " + directory + "/absent", "", 2, "absent"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var output bytes.Buffer
			code := Run(strings.Fields(testCase.commandLine), strings.NewReader(testCase.stdin), &output, &output)
			if code != testCase.expectedCode || !strings.Contains(output.String(), testCase.expectedOutput) {
				t.Errorf("exit code = %d, output = %.300q; expected %d and %q", code, &output, testCase.expectedCode, testCase.expectedOutput)
			}
		})
	}
}
