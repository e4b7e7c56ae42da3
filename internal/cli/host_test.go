package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestEveryHostFlagTakesEffect(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"target=x:1 service=a":                                                          "a>x:1",
		"service=a target=x:1 service=b target=udp://y:2":                               "a>x:1 b>udp://y:2",
		"service=a service=b target=x:1 forward=true":                                   "a>x:1 b>forward",
		"service=a service=b forward=true":                                              "a>forward b>forward",
		"service=a target=x:53 target=udp://x:53":                                       "a>x:53 a>udp://x:53",
		"service=a target=x:1 proxy-protocol=true service=b target=y:2":                 "a>x:1+proxy b>y:2",
		"proxy-protocol=true service=a target=x:1 service=b target=y:2":                 "a>x:1+proxy b>y:2+proxy",
		"service=a target=x:1 service=b target=y:2 health-url=http://y/":                "a>x:1 b>y:2http://y/",
		"service=a service=b target=x:1":                                                "one for each",
		"service=a target=x:1 service=a target=udp://x:1 proxy-protocol=true":           "a>x:1+proxy a>udp://x:1+proxy",
		"service=a target=x:1 service=a target=udp://x:1 health-url=http://x/":          "a>x:1http://x/ a>udp://x:1http://x/",
		"service=a target=x:1 proxy-protocol=true service=a target=udp://x:1":           "a>x:1+proxy a>udp://x:1",
		"service=a target=udp://x:1 health-url=http://x/ service=a target=x:1":          "a>udp://x:1http://x/ a>x:1http://x/",
		"service=a forward=false":                                                       "one for each",
		"service=a target=x:1 target=y:1":                                               "at most one TCP",
		"service=a target=x:1 forward=true":                                             "at most one TCP",
		"service=a target=10.20.0.0/24:9100":                                            "not HOST:PORT",
		"service=a target=udp://x:1/path":                                               "not HOST:PORT",
		"service=a target=x:0":                                                          "not HOST:PORT",
		"service=a target=":                                                             "--target is empty",
		"service=a target=x:1 health-url=http://x/first health-url=http://x/overridden": "same service",
	} {
		var uses []flagUse
		for _, field := range strings.Fields(commandLine) {
			name, value, _ := strings.Cut(field, "=")
			uses = append(uses, flagUse{name, value})
		}
		backends, err := parseBackends(uses, time.Second)
		var descriptions []string
		for _, backend := range backends {
			description := backend.Service + ">" + backend.Target + backend.HealthURL
			if backend.Forward {
				description += "forward"
			}
			if backend.ProxyProtocol {
				description += "+proxy"
			}
			descriptions = append(descriptions, description)
		}
		if actual := strings.Join(descriptions, " "); actual != expected && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("%s: backends = %q, error = %v; expected %q", commandLine, actual, err, expected)
		}
	}
}

func TestEveryProxyFlagTakesEffect(t *testing.T) {
	for _, testCase := range []struct{ services, addresses, expected string }{
		{"a b", ":1 udp://:2", "[{a  tcp :1} {b  udp :2}]"},
		{"a", ":1 udp://:1", "[{a  tcp :1} {a  udp :1}]"},
		{"", ":1 :2", "[{  tcp :1} {  tcp :2}]"},
		{"a b", ":1", "one for each"},
		{"", "udp://:1", "TCP only"},
		{"a", "http://:1", "unknown scheme"},
		{"a", "udp://:1/path", "HOST:PORT"},
	} {
		entries, err := parseProxyEntries(strings.Fields(testCase.services), strings.Fields(testCase.addresses), testCase.services == "")
		if actual := fmt.Sprint(entries, err); !strings.Contains(actual, testCase.expected) {
			t.Errorf("%+v: result = %s", testCase, actual)
		}
	}
}

func TestHostFlagsPairWithListenFlags(t *testing.T) {
	for hosts, expected := range map[string]string{"a": "a a", "a b": "a b", "a b c": "expected one for each", "a !": `--host "!" has`} {
		entries := make([]proxyEntry, 2)
		err := assignHosts(entries, strings.Fields(hosts))
		if actual := fmt.Sprint(entries[0].host, " ", entries[1].host, " ", err); !strings.Contains(actual, expected) {
			t.Errorf("hosts=%q: result = %q, expected %q", hosts, actual, expected)
		}
	}
}
