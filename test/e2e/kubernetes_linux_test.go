package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var kubernetesDirectory = flag.String("kubernetes", "", "test the Helm chart with the etcd, kube-apiserver, kubectl and helm in this directory")

// apiServer is a Kubernetes API server with no nodes, so no pod runs.
type apiServer struct {
	*cluster
	kubeconfig string
}

func (c *cluster) startAPIServer() apiServer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(c.t, err)
	encodedKey, err := x509.MarshalECPrivateKey(key)
	requireNoError(c.t, err)
	keyFile := c.writeFile("account-*.pem", string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encodedKey})))
	etcdURL, peerURL, address := "http://"+c.ports.NextAddress(), "http://"+c.ports.NextAddress(), c.ports.NextAddress()
	startProcess(c.t, c.resolvePath("logs/etcd.log"), filepath.Join(*kubernetesDirectory, "etcd"), "--data-dir", c.resolvePath("etcd"),
		"--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL, "--listen-peer-urls", peerURL)
	host, port, _ := net.SplitHostPort(address)
	startProcess(c.t, c.resolvePath("logs/kube-apiserver.log"), filepath.Join(*kubernetesDirectory, "kube-apiserver"), "--etcd-servers", etcdURL,
		"--bind-address", host, "--advertise-address", host, "--secure-port", port, "--cert-dir", c.resolvePath("kubernetes"), "--endpoint-reconciler-type", "none",
		"--service-cluster-ip-range", "10.96.0.0/24", "--service-account-issuer", "test", "--service-account-key-file", keyFile, "--service-account-signing-key-file", keyFile,
		"--token-auth-file", c.writeFile("tokens-*.csv", "secret,admin,1,system:masters\n"))
	server := apiServer{c, c.writeFile("kubeconfig-*", fmt.Sprintf(`{current-context: test, contexts: [{name: test, context: {cluster: test, user: admin, namespace: shop}}],
		clusters: [{name: test, cluster: {server: "https://%s", insecure-skip-tls-verify: true}}], users: [{name: admin, user: {token: secret}}]}`, address))}
	waitUntil(c.t, 2*time.Minute, "the API server is ready", func() error {
		_, err := server.runTool("kubectl", "get", "--raw", "/readyz")
		return err
	})
	server.requireTool("kubectl", "create", "namespace", "shop")
	return server
}

func (s apiServer) runTool(name string, arguments ...string) (string, error) {
	command := exec.Command(filepath.Join(*kubernetesDirectory, name), arguments...)
	command.Env = append(os.Environ(), "KUBECONFIG="+s.kubeconfig, "HOME="+s.directory)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return string(output), err
}

func (s apiServer) requireTool(name string, arguments ...string) string {
	s.t.Helper()
	output, err := s.runTool(name, arguments...)
	requireNoError(s.t, err)
	return output
}

func (s apiServer) installChart(release, values string) (string, error) {
	return s.runTool("helm", "install", release, "../../deploy/helm/holdfast", "--set", "image=holdfast:test,enrollmentSecret=key", "--values", s.writeFile("values-*.yaml", values))
}

// replica holds the commands of a pod, with its volumes in the cluster's directory.
type replica struct {
	enrollArguments, runArguments []string
	tokenFile, metricsURL         string
}

// installReplica returns the first pod of a new release, as the API server has stored it.
func (s apiServer) installReplica(release, values, token string) replica {
	_, metricsPort, _ := net.SplitHostPort(s.ports.NextAddress())
	_, err := s.installChart(release, values+"\nmetricsPort: "+metricsPort)
	requireNoError(s.t, err)
	var pod struct{ InitContainers, Containers []struct{ Args []string } }
	requireNoError(s.t, json.Unmarshal([]byte(s.requireTool("kubectl", "get", "statefulset", release, "--output", "jsonpath={.spec.template.spec}")), &pod))
	// The pod must pass the strictest standard, of which a violation is a warning.
	s.requireTool("kubectl", "label", "--overwrite", "namespace", "shop", "pod-security.kubernetes.io/warn=restricted")
	s.requireTool("kubectl", "--warnings-as-errors", "rollout", "restart", "statefulset", release)
	directory := s.resolvePath(release)
	requireNoError(s.t, os.Mkdir(directory, 0o700))
	replacer := strings.NewReplacer("/var/lib/holdfast", directory, "/etc/holdfast", directory, "$(POD_NAME)", release+"-0")
	for _, container := range slices.Concat(pod.InitContainers, pod.Containers) {
		for index, argument := range container.Args {
			container.Args[index] = replacer.Replace(argument)
		}
	}
	installed := replica{pod.InitContainers[0].Args, pod.Containers[0].Args, filepath.Join(directory, "token"), "http://127.0.0.1:" + metricsPort}
	requireNoError(s.t, os.WriteFile(installed.tokenFile, []byte(token+"\n"), 0o400))
	return installed
}

func (r replica) waitForPage(t *testing.T, path string, expectedStatus int, expectedText string) {
	t.Helper()
	waitUntil(t, convergenceTimeout, path+" has "+expectedText, func() error {
		response, err := http.Get(r.metricsURL + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return checkCondition(response.StatusCode == expectedStatus && strings.Contains(string(body), expectedText), "status = %d, body = %.200q", response.StatusCode, body)
	})
}

func TestHelmChartHostsServiceThroughItsRouter(t *testing.T) {
	if *kubernetesDirectory == "" {
		t.Skip("needs -kubernetes")
	}
	c := startDevCluster(t, "--controllers", "1")
	server := c.startAPIServer()
	for values, expected := range map[string]string{"role: hosts": "role", "replica: 3": "replica", "{}": "host.services is empty", "host: {services: [{name: wms}]}": "target"} {
		if output, err := server.installChart("invalid", values); err == nil || !strings.Contains(output, expected) {
			t.Errorf("values %q: output = %q, expected an error about %q", values, output, expected)
		}
	}
	c.applyManifest(`
{"kind": "Policy", "name": "pods-bind", "action": "bind", "identities": {"any_of": ["pod"]}, "services": {"names": ["wms"]}}
{"kind": "Policy", "name": "pods-use", "action": "use_router", "identities": {"any_of": ["pod"]}, "routers": {"any_of": ["pod"]}}
`).requireExit(0)
	createKey := func(flags ...string) string {
		return decodeOutput[tokenDocument](c.runAsAdmin(append([]string{"enrollment", "create", "--attribute", "pod"}, flags...)...)).Token
	}
	_, routerPort, _ := net.SplitHostPort(c.ports.NextAddress())
	targetAddress := c.ports.NextAddress()
	router := server.installReplica("edge", "role: router\nrouter: {port: "+routerPort+"}", createKey("--key", "routers", "--routers", "--region", "east"))
	host := server.installReplica("wms", fmt.Sprintf("host: {routers: [shop-edge-0], services: [{name: wms, target: %q}]}", targetAddress), createKey("--key", "hosts"))
	runHoldfast(t, router.enrollArguments...).requireExit(0)
	runHoldfast(t, host.enrollArguments...).requireExit(0)
	c.startBackground("pod-router", router.runArguments...)
	router.waitForPage(t, "/ready", http.StatusOK, "ready")
	hostProcess := c.startBackground("pod-host", host.runArguments...)
	host.waitForPage(t, "/ready", http.StatusServiceUnavailable, "fails its health check")
	startEchoServer(t, targetAddress)
	host.waitForPage(t, "/ready", http.StatusOK, "ready")
	proxyAddress := c.startProxy("scanner")
	waitForEcho(t, proxyAddress)

	// A pod restarts with no controller and no Secret, after it has drained.
	killNodes(c.Controllers...)
	conn, err := net.Dial("tcp", proxyAddress)
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, exchangePayload(conn, []byte("before"), convergenceTimeout))
	host.waitForPage(t, "/metrics", http.StatusOK, `holdfast_host_connections{service="wms"} 1`)
	host.waitForPage(t, "/ready", http.StatusOK, "ready")
	requireNoError(t, hostProcess.Signal(syscall.SIGTERM))
	host.waitForPage(t, "/ready", http.StatusServiceUnavailable, "draining")
	requireNoError(t, exchangePayload(conn, []byte("while draining"), convergenceTimeout))
	conn.Close()
	if !hostProcess.WaitForExit() {
		t.Fatal("the host still runs after its last connection has ended")
	}
	for _, restarted := range []replica{router, host} {
		requireNoError(t, os.Remove(restarted.tokenFile))
		runHoldfast(t, restarted.enrollArguments...).requireExit(0)
	}
	c.startBackground("pod-host-restarted", host.runArguments...)
	host.waitForPage(t, "/ready", http.StatusOK, "ready")
	waitForEcho(t, proxyAddress)
}

// The host applies --proxy-protocol to every earlier target of the same service.
func TestHelmChartPutsTargetsWithProxyHeaderFirst(t *testing.T) {
	if *kubernetesDirectory == "" {
		t.Skip("needs -kubernetes")
	}
	const plain, withHeader = `{"name": "wms", "target": "udp://wms:1"}`, `{"name": "wms", "target": "wms:1", "proxyProtocol": true}`
	for _, services := range []string{plain + "," + withHeader, withHeader + "," + plain} {
		output, err := exec.Command(filepath.Join(*kubernetesDirectory, "helm"), "template", "wms", "../../deploy/helm/holdfast", "--kube-version", "1.30.0",
			"--set", "image=holdfast:test,enrollmentSecret=key", "--set-json", "host.services=["+services+"]").Output()
		requireNoError(t, err)
		flags := regexp.MustCompile(`--target=[^"]+|--proxy-protocol`).FindAllString(string(output), -1)
		if expected := []string{"--target=wms:1", "--proxy-protocol", "--target=udp://wms:1"}; !slices.Equal(flags, expected) {
			t.Errorf("services=%s: flags=%q, expected %q", services, flags, expected)
		}
	}
}
