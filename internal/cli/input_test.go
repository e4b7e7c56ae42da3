package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func requireResult(t *testing.T, commandLine string, expectedCode int, expectedOutputs ...string) {
	t.Helper()
	var output bytes.Buffer
	code := Run(strings.Fields(commandLine), strings.NewReader(""), &output, &output)
	for _, expected := range expectedOutputs {
		if code != expectedCode || !strings.Contains(output.String(), expected) {
			t.Errorf("%s: exit code = %d, output = %.500q; expected %d and %q", commandLine, code, &output, expectedCode, expected)
		}
	}
}

func TestDirectoryWithToolFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, err := range []error{
		os.MkdirAll("site/old", 0o700),
		os.Mkdir("comments", 0o700),
		os.WriteFile("site/wms.yaml", []byte("kind: Service\nname: wms\n"), 0o600),
		os.WriteFile("site/old/erp.YML", []byte("kind: Service\nname: ku\u0308che\n"), 0o600),
		os.WriteFile("site/._wms.yaml", []byte("\x00\x05\x16\x07"), 0o600),
		os.WriteFile("site/.gitlab-ci.yml", []byte("stages: [test]\n"), 0o600),
		os.WriteFile("site/wms.yaml~", []byte("kind: Service\nname: wms\n"), 0o600),
		os.WriteFile("site/later.yaml", []byte("# kind: Service\n"), 0o600),
		os.WriteFile("comments/empty.yaml", nil, 0o600),
		os.Symlink("user@host.1234", "site/.#wms.yaml"),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	requireResult(t, "validate -f site", 0, "1 object is", "later.yaml defines no object", "old is not read")
	requireResult(t, "validate -f site -f site/old", 0, "2 objects", "not in Unicode form NFC")
	requireResult(t, "validate -f comments", 2, "holds no")
	requireResult(t, "validate -f site/later.yaml", 2, "later.yaml:1: the file defines no object")
}

func TestFlagsWithoutEffect(t *testing.T) {
	t.Setenv(identityVariable, "")
	t.Chdir(t.TempDir())
	requireResult(t, "import -f a.csv --file b.csv", 2, "--file is given more than once")
	requireResult(t, "-o json version --output=yaml", 2, "--output is given more than once")
	requireResult(t, "enrollment create --for a --for b", 2, "--for is given more than once")
	requireResult(t, "enrollment create --oidc-provider corp --ttl 1h", 2, "ttl")
	requireResult(t, "apply -f a.yaml --request-id=", 2, "no effect")
	requireResult(t, "apply -f a.yaml --expected-index 0", 2, "no effect")
	requireResult(t, "router run --config absent --controller c1:7443", 2, "warning: --controller has no effect")
	requireResult(t, "cluster init --out cluster --member c1,east,10.0.0.0/24:7443", 2, memberSyntax)
	requireResult(t, "router init --token x --out router --address 10.0.0.256:7444", 2, "HOST:PORT")
}

func TestTokenMayHaveByteOrderMark(t *testing.T) {
	for _, content := range []string{"\ufeffhf1", "\xff\xfeh\x00f\x001\x00"} {
		a := &application{stdin: strings.NewReader(content)}
		if token, err := a.readToken(&enrollmentFlags{token: "-"}); token != "hf1" || err != nil {
			t.Errorf("content=%q: token=%q error=%v, expected hf1", content, token, err)
		}
	}
}
