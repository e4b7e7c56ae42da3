package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const (
	sshCommand  = "ssh -F /dev/null -i ssh-key -o BatchMode=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=error root@shell.site12.example"
	psqlCommand = "psql -X -A -t -h db.site12.example -U wms postgres"
)

const nginxConfig = `daemon off; master_process off; pid /run/nginx.pid; error_log stderr; events {}
http {
	log_format caller '$proxy_protocol_addr $request';
	access_log /run/nginx.log caller;
	client_body_temp_path /run; proxy_temp_path /run; fastcgi_temp_path /run; uwsgi_temp_path /run; scgi_temp_path /run;
	server { listen 10.20.0.5:80 proxy_protocol; return 200 "hello from $host"; }
}`

func receiveWithTimeout[T any](values <-chan T) (value T, err error) {
	select {
	case value = <-values:
	case <-time.After(convergenceTimeout):
		err = fmt.Errorf("nothing arrived within timeout=%s", convergenceTimeout)
	}
	return value, err
}

// findPostgres returns the directory of the server's programs, and skips the test if any program is missing.
func findPostgres(t *testing.T) string {
	const packages = "curl openssh-client openssh-server postgresql bind9-dnsutils ntpsec-ntpdig chrony iperf3 nginx"
	for _, program := range strings.Fields("curl ssh ssh-keygen sshd psql dig ntpdig chronyd iperf3 nginx setpriv") {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is missing: install the Debian packages %s", program, packages)
		}
	}
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(paths) == 0 {
		t.Skipf("initdb is missing: install the Debian packages %s", packages)
	}
	return filepath.Dir(paths[0])
}

// startServers runs the warehouse's servers. They write only to the test's own /run.
func (s *site) startServers(postgresDirectory string) {
	w := s.warehouse
	const asNobody = "cd /; setpriv --reuid=nobody --regid=nogroup --clear-groups "
	w.require("mkdir /run/sshd; ssh-keygen -q -t ed25519 -N '' -f ssh-key; install -d -o nobody /run/db; " +
		asNobody + postgresDirectory + "/initdb --no-sync -U wms -A trust /run/db; echo 'host all all all trust' >> /run/db/pg_hba.conf")
	w.start("postgres", "sh", "-c", strings.Replace(asNobody, "setpriv", "exec setpriv --pdeathsig keep", 1)+postgresDirectory+"/postgres -D /run/db -h 10.20.0.5 -p 5432 -k /run/db -c dynamic_shared_memory_type=mmap")
	sshd, _ := exec.LookPath("sshd")
	w.start("sshd", sshd, "-D", "-e", "-f", "/dev/null", "-h", s.resolvePath("ssh-key"), "-o", "AuthorizedKeysFile="+s.resolvePath("ssh-key.pub"),
		"-o", "StrictModes=no", "-o", "PidFile=none", "-o", "ListenAddress=10.20.0.5")
	w.start("nginx", "nginx", "-e", "stderr", "-c", s.writeFile("nginx.conf", nginxConfig))
	// With -x, chronyd never adjusts the clock.
	w.start("chronyd", "chronyd", "-d", "-x", "-u", "root", "local stratum 8", "allow all", "cmdport 0", "bindcmdaddress /", "pidfile /run/chronyd.pid")
	w.start("iperf3", "iperf3", "--server", "--bind", "10.20.0.5")
}

// checkPrograms runs each client once, all at the same time.
func (s *site) checkPrograms() error {
	scripts := map[string]string{
		"curl -sS http://wms.corp.example/stock":                  "hello from wms.corp.example",
		sshCommand + " 'echo $((6 * 7))'":                         "42",
		psqlCommand + " -c 'select 6 * 7'":                        "42",
		"dig +short @dns.site12.example shelf.internal.example A": "10.20.0.5",
		"ntpdig --timeout 10 --json clock.holdfast.internal":      `"stratum":8`,
	}
	results := make(chan error, len(scripts))
	var clients sync.WaitGroup
	for script, expected := range scripts {
		clients.Go(func() { results <- s.laptop.checkOutput(script, expected) })
	}
	err := s.checkPrinting(s.laptop, "label.site12.example")
	clients.Wait()
	for range scripts {
		err = errors.Join(err, <-results)
	}
	return err
}

// checkUDPStream returns once iperf3 has reported, after all that it has printed so far, two intervals in a row with data.
func checkUDPStream(iperf *session) error {
	for len(iperf.lines) > 0 {
		<-iperf.lines
	}
	deadline := time.Now().Add(convergenceTimeout)
	for intervalCount := 0; intervalCount < 2; {
		line, err := receiveWithTimeout(iperf.lines)
		if err != nil || line == "" || time.Now().After(deadline) {
			return fmt.Errorf("iperf3 receives no datagrams: line=%q error=%w", line, err)
		}
		intervalCount++
		if !strings.Contains(line, "bits/sec") || strings.Contains(line, " 0.00 Bytes") {
			intervalCount = 0
		}
	}
	return nil
}

func TestUnmodifiedProgramsSurviveSilentRouterWithoutQuorum(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		findPostgres(t)
	}
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startServers(findPostgres(t))
	s.startSiteHost("--service", "wms", "--target", "10.20.0.5:80", "--proxy-protocol", "--service", "clock", "--target", "udp://10.20.0.5:123")
	killNodes(s.Controllers[:3]...)
	s.startTunnel("tunnel")
	waitUntil(t, convergenceTimeout, "every program works", s.checkPrograms)
	requireNoError(t, s.laptop.checkOutput("iperf3 --client load.site12.example --udp --time 1", "receiver"))

	shell, database := s.laptop.startSession(sshCommand+" cat"), s.laptop.startSession(psqlCommand)
	iperf := s.laptop.startSession("iperf3 --client load.site12.example --udp --reverse --bitrate 5M --time 0 --interval 0.2 --forceflush")
	checkSessions := func() error {
		return errors.Join(checkUDPStream(iperf), shell.checkReply("ping", "ping"), database.checkReply("select count(*) from created;", "0"))
	}
	// Only the first connection sees this table, so a silent reconnect would fail.
	requireNoError(t, database.checkReply("create temporary table created ();", "CREATE TABLE"))
	requireNoError(t, checkSessions())

	for position, role := range []string{"ingress", "transit router", "egress"} {
		var circuit listItem
		waitUntil(t, convergenceTimeout, "a circuit shows its path", func() error {
			for _, candidate := range s.listItems("circuits") {
				if candidate.Service == "lan" && len(candidate.Path) >= 3 {
					circuit = candidate
					return nil
				}
			}
			return errors.New("no circuit to lan crosses a transit router")
		})
		router := s.findNode(circuit.Path[[]int{0, 1, len(circuit.Path) - 1}[position]])
		router.Pause()
		pausedAt := time.Now()
		requireNoError(t, errors.Join(s.checkPrograms(), checkSessions()))
		t.Logf("every program worked %s after its %s %s fell silent", time.Since(pausedAt).Round(time.Millisecond), role, router.Name)
		router.Resume()
		// The next fault must be the only one.
		s.waitForLinks()
	}
	requireNoError(t, s.warehouse.checkOutput("cat /run/nginx.log", relay.DeriveCallerAddress("scanner").String()+" GET /stock"))
}

// waitForLinks returns once both routers of the host are online and each edge router has both of its links.
func (s *site) waitForLinks() {
	s.t.Helper()
	waitUntil(s.t, convergenceTimeout, "every router is connected", func() error {
		const linkCount, terminatorCount = 4*2 + 1, 3 * 2
		links, terminators := s.runAsAdmin("get", "links").Stdout, s.runAsAdmin("get", "terminators").Stdout
		isComplete := strings.Count(links, `"up": true`) == linkCount && strings.Count(terminators, `"online": true`) == terminatorCount
		return checkCondition(isComplete, "links = %s, terminators = %s", links, terminators)
	})
}
