package nodeconfig

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

const validFields = "credentials: c.pem\ndata_dir: data\n"

func writeConfig(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLoadNamesFileAndLine(t *testing.T) {
	for _, testCase := range []struct{ name, content, expectedMessage string }{
		{"unknown field", validFields + "listn: a:1\n", `node.yaml:3: unknown field "listn"`},
		{"duplicate field", validFields + "data_dir: other\n", "node.yaml:3: "},
		{"missing field", validFields, "node.yaml:1: listen: a value is required"},
		{"address without port", validFields + "listen: example\n", `node.yaml:3: listen: "example" is not HOST:PORT`},
		{"port out of range", validFields + "listen: a:65536\n", "node.yaml:3: listen:"},
		{"wildcard without advertise", validFields + "listen: 0.0.0.0:1\n", "node.yaml:3: listen:"},
		{"advertised port 0", validFields + "listen: a:0\n", "node.yaml:3: listen:"},
		{"home directory", "credentials: ~/c.pem\nlisten: a:1\n", `node.yaml:1: credentials: "~/c.pem" is not expanded`},
		{"pasted path", "credentials: “/etc/c.pem”\nlisten: a:1\n", "typographic quotes"},
		{"log level", validFields + "listen: a:1\nlog_level: loud\n", "node.yaml:4: log_level:"},
		{"later version", "version: 2\n", "node.yaml:1: version:"},
		{"wrong type", validFields + "listen: [1]\n", "node.yaml:3: "},
		{"empty file", "", "node.yaml:1: the file is empty"},
		{"list", "- a\n", "node.yaml:1: expected one YAML mapping"},
		{"no-break space", validFields + "listen:\u00a0a:1\n", "no-break space"},
		{"oversized file", strings.Repeat("#", maxFileSize+1), "exceeds the limit"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			_, err := LoadRouter(writeConfig(t, testCase.content))
			if !errors.Is(err, apierror.InvalidArgument) || !strings.Contains(err.Error(), testCase.expectedMessage) {
				t.Errorf("error = %v, expected INVALID_ARGUMENT with %q", err, testCase.expectedMessage)
			}
		})
	}
}

func TestLoadControllerAppliesDefaults(t *testing.T) {
	path := writeConfig(t, validFields+"listen: ':7443'\nadvertise: c1:7443\n")
	config, err := LoadController(path)
	expected := Controller{Node: Node{
		Version: Version, CredentialsFile: filepath.Join(filepath.Dir(path), "c.pem"), DataDirectory: filepath.Join(filepath.Dir(path), "data"),
		ListenAddress: ":7443", AdvertiseAddress: "c1:7443", MetricsAddress: DefaultMetricsAddress,
	}}
	if err != nil || config != expected {
		t.Fatalf("config = %+v, error = %v, expected %+v", config, err, expected)
	}
	expected.MetricsAddress = ""
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	if config, err = LoadController(path); err != nil || config != expected {
		t.Errorf("saved config = %+v, error = %v, expected %+v", config, err, expected)
	}
}

func TestLoadAcceptsByteOrderMark(t *testing.T) {
	config, err := LoadRouter(writeConfig(t, "\ufefflisten: a:1\r\ncredentials: c.pem\r\n"))
	if err != nil || config.ListenAddress != "a:1" {
		t.Errorf("config = %+v, error = %v, expected listen=a:1", config, err)
	}
}

func FuzzLoadRouter(f *testing.F) {
	f.Add(validFields + "listen: a:1\nadvertise: b:2\n")
	f.Fuzz(func(t *testing.T, content string) {
		if _, err := LoadRouter(writeConfig(t, content)); err != nil && !errors.Is(err, apierror.InvalidArgument) {
			t.Errorf("error = %v, expected INVALID_ARGUMENT", err)
		}
	})
}
