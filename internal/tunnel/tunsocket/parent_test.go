//go:build unix

package tunsocket

import (
	"bufio"
	"net"
	"strings"
	"testing"
)

const networkLine = `{"type":"network","version":1,"name_servers":["192.0.2.1"],"future_field":1}` + "\n"

// startScript listens for one tunnel, and answers each of its messages with the next of responses.
func startScript(t *testing.T, responses ...string) (path string) {
	// A socket's path has about 100 bytes, which t.TempDir can exceed.
	t.Chdir(t.TempDir())
	listener, err := net.Listen("unix", "socket")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for lines := bufio.NewScanner(conn); lines.Scan() && len(responses) > 0; responses = responses[1:] {
			_, _ = conn.Write([]byte(responses[0]))
		}
	}()
	return "socket"
}

func TestInvalidResponsesGetClearErrors(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		responses     []string
		expectedError string
	}{
		{"closed", nil, "the parent closed its socket"},
		{"other version", []string{`{"type":"network","version":2}` + "\n"}, "version=2, expected 1"},
		{"no JSON", []string{"hello\n"}, "message is invalid"},
		{"invalid ID", []string{networkLine, `{"type":"device","id":"a"}` + "\n"}, "message is invalid"},
		{"invalid address", []string{`{"type":"network","version":1,"name_servers":["dns.example"]}` + "\n"}, "dns.example"},
		{"empty subnet", []string{`{"type":"network","version":1,"local_subnets":[""]}` + "\n"}, "empty entry"},
		{"long line", []string{strings.Repeat(" ", maxMessageSize+1)}, "exceeds limit=65536"},
		{"refusal", []string{`{"type":"future","id":"a","error":{}}` + "\n" + networkLine, `{"type":"error","id":1,"error":"no consent"}` + "\n"}, `refused request=configure: "no consent"`},
		{"no descriptor", []string{networkLine, `{"type":"device","id":1}` + "\n"}, "without a descriptor"},
		{"other type", []string{networkLine, `{"type":"protected","id":1}` + "\n"}, "type=protected, expected device"},
		{"other ID", []string{networkLine, `{"type":"protected","id":7}` + "\n"}, "id=7, which no request has"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			parent, err := Dial(startScript(t, testCase.responses...))
			if err == nil {
				defer parent.Close()
				_, err = parent.Configure(Settings{})
			}
			if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
				t.Errorf("error=%v, expected %q", err, testCase.expectedError)
			}
		})
	}
}

func TestAbstractNameIsRefused(t *testing.T) {
	if _, err := Dial("@holdfast-test"); err == nil || !strings.Contains(err.Error(), "abstract name") {
		t.Errorf("error=%v, expected a refusal of the abstract name", err)
	}
}
