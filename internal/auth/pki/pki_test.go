package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

const testProtocol = "holdfast-test/1"

// issueTime is far from the real clock, which no handshake may read.
var issueTime = time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func createCluster() (root *Root, controller, device *Credentials) {
	root = must(NewRoot(issueTime))
	controller = must(root.IssueController(1, "c1", []string{"127.0.0.1", "c1.example"}, issueTime))
	return root, controller, must(controller.IssueCredentials(RoleIdentity, 7, "scanner", GenerateKey(), issueTime))
}

func rotateRoot(root *Root, controller *Credentials) *Credentials {
	successor := must(root.NewSuccessor(issueTime))
	trusting := *controller
	trusting.Roots = [][]byte{successor.Certificate, root.Certificate}
	return must(trusting.WithIssuerChain(must(successor.CertifyIssuer(controller.Name, controller.Issuer.PublicKey(), issueTime)), issueTime))
}

// runHandshake returns the server's state, and the errors of both ends.
func runHandshake(t *testing.T, client, server *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	transport := must(net.Dial("tcp", listener.Addr().String()))
	defer transport.Close()
	clientResult := make(chan error, 1)
	go func() { clientResult <- tls.Client(transport, client).Handshake() }()
	conn := must(listener.Accept()).(*tls.Conn)
	defer conn.Close()
	err := errors.Join(conn.Handshake(), <-clientResult)
	return conn.ConnectionState(), err
}

func TestHandshakeReportsPeer(t *testing.T) {
	_, controller, device := createCluster()
	state, err := runHandshake(t, device.ClientTLS(testProtocol, RoleController), controller.ServerTLS(testProtocol))
	if err != nil {
		t.Fatal(err)
	}
	expected := Peer{
		Role: RoleIdentity, ID: 7, Name: "scanner", PublicKey: device.PublicKey(), ClusterID: controller.ClusterID,
		NotAfter: issueTime.Add(LeafLifetime), IssuerKey: controller.Issuer.PublicKey(), RootID: IdentifyRoot(controller.Roots[0]),
	}
	if peer := must(ReadPeer(state)); !reflect.DeepEqual(peer, expected) {
		t.Errorf("peer = %+v, expected %+v", peer, expected)
	}
}

func TestHandshakeAcceptance(t *testing.T) {
	root, controller, device := createCluster()
	_, _, foreignDevice := createCluster()
	foreignDevice.ClusterID, foreignDevice.Roots = device.ClusterID, device.Roots

	rivalController := must(must(createRoot(rand.Reader, root.ClusterID, issueTime)).IssueController(1, "c1", nil, issueTime))
	rivalDevice := must(rivalController.IssueCredentials(RoleIdentity, 7, "scanner", GenerateKey(), issueTime))
	rivalDevice.Roots = device.Roots
	splicedDevice := *rivalDevice
	splicedDevice.Chain = [][]byte{rivalDevice.Chain[0], device.Chain[1]}

	subordinateKey := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	subordinate := must(signCertificate(newAuthorityTemplate(root.ClusterID, "subordinate", issueTime),
		controller.Issuer.parsed, subordinateKey.Public(), controller.Issuer.key))
	subordinateController := *controller
	subordinateController.Issuer = &Issuer{root.ClusterID, subordinateKey, subordinate, [][]byte{subordinate.Raw, device.Chain[1], root.Certificate}}
	subordinateDevice := must(subordinateController.IssueCredentials(RoleIdentity, 7, "scanner", GenerateKey(), issueTime))

	informedDevice := *device
	informedDevice.RevokedIssuers = [][]byte{controller.Issuer.PublicKey()}
	rotated := rotateRoot(root, controller)
	retired := *rotated
	retired.Roots = rotated.Roots[:1]
	pins := []Fingerprint{must(FingerprintRoot(root.Certificate))}

	issuerPins, forger := []Fingerprint{FingerprintKey(rotated.Issuer.PublicKey())}, *rivalController
	forger.Chain = append([][]byte{rivalController.Chain[0]}, rotated.Chain[1:]...)
	for _, testCase := range []struct {
		name     string
		client   *tls.Config
		server   *Credentials
		accepted bool
	}{
		{"rejects another cluster", foreignDevice.ClientTLS(testProtocol, RoleController), controller, false},
		{"rejects another root with the same cluster ID", rivalDevice.ClientTLS(testProtocol, RoleController), controller, false},
		{"rejects a leaf that the intermediate did not sign", splicedDevice.ClientTLS(testProtocol, RoleController), controller, false},
		{"rejects a CA below an intermediate", subordinateDevice.ClientTLS(testProtocol, RoleController), controller, false},
		{"rejects an unexpected role", device.ClientTLS(testProtocol, RoleRouter), controller, false},
		{"rejects another protocol", device.ClientTLS("holdfast-test/2", RoleController), controller, false},
		{"rejects a revoked issuer", informedDevice.ClientTLS(testProtocol, RoleController), controller, false},
		{"rejects a node protocol without a certificate", PinnedClientTLS(testProtocol, pins), controller, false},
		{"accepts HTTP without a certificate", PinnedClientTLS(ProtocolHTTP2, pins), controller, true},
		{"rejects a server outside the pins", PinnedClientTLS(ProtocolHTTP2, pins), rivalController, false},
		{"accepts a pinned intermediate", PinnedClientTLS(ProtocolHTTP2, issuerPins), rotated, true},
		{"rejects another intermediate", PinnedClientTLS(ProtocolHTTP2, issuerPins), rivalController, false},
		{"rejects a leaf that the pinned intermediate has not signed", PinnedClientTLS(ProtocolHTTP2, issuerPins), &forger, false},
		{"accepts a device that missed a rotation", device.ClientTLS(testProtocol, RoleController), rotated, true},
		{"rejects a chain of a retired root", device.ClientTLS(testProtocol, RoleController), &retired, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			_, err := runHandshake(t, testCase.client, testCase.server.ServerTLS(testProtocol, ProtocolHTTP2))
			if (err == nil) != testCase.accepted {
				t.Errorf("error = %v, expected accepted=%t", err, testCase.accepted)
			}
		})
	}
}

func TestRetiredRootCompletesOnlyPeerHandshakeOfRemovedController(t *testing.T) {
	const peerProtocol = "holdfast-test-peer/1"
	root, controller, _ := createCluster()
	removed, unknown := must(root.IssueController(2, "c2", nil, issueTime)), must(root.IssueController(3, "c3", nil, issueTime))
	router := must(removed.IssueCredentials(RoleRouter, 1, "edge", GenerateKey(), issueTime))
	spliced := *unknown
	spliced.Chain = [][]byte{unknown.Chain[0], removed.Chain[1]}
	renamed := *removed
	renamed.ClusterID = "0123456789abcdef"
	foreign := *removed
	foreign.Chain = must(renamed.issueControllerLeaf(nil, issueTime)).Chain
	server := *rotateRoot(root, controller)
	server.Roots, server.RevokedIssuers = server.Roots[:1], [][]byte{removed.Issuer.PublicKey()}

	for _, testCase := range []struct {
		name, protocol string
		client         *Credentials
		isCompleted    bool
	}{
		{"removed controller", peerProtocol, removed, true},
		{"another protocol", testProtocol, removed, false},
		{"another role", peerProtocol, router, false},
		{"root key alone", peerProtocol, unknown, false},
		{"leaf that the removed intermediate did not sign", peerProtocol, &spliced, false},
		{"leaf with another cluster ID", peerProtocol, &foreign, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			state, err := runHandshake(t, testCase.client.ClientTLS(testCase.protocol, RoleController), server.ControllerServerTLS(peerProtocol, []string{peerProtocol, testProtocol}))
			if (err == nil) != testCase.isCompleted {
				t.Errorf("error = %v, expected is_completed=%t", err, testCase.isCompleted)
			}
			if _, err := server.VerifyPeer(state); !errors.Is(err, ErrUntrusted) {
				t.Errorf("VerifyPeer: error = %v, expected %v", err, ErrUntrusted)
			}
		})
	}
}

func TestFormerControllerTLSAcceptsOnlyListedIssuers(t *testing.T) {
	root, controller, _ := createCluster()
	_, foreign, _ := createCluster()
	removed, unknown := must(root.IssueController(2, "c2", nil, issueTime)), must(root.IssueController(3, "c3", nil, issueTime))
	spliced := *unknown
	spliced.Chain = [][]byte{unknown.Chain[0], removed.Chain[1]}
	config := controller.FormerControllerTLS(testProtocol, [][]byte{removed.Issuer.PublicKey()})
	for name, credentials := range map[string]*Credentials{
		"removed controller": removed,
		"another role":       must(removed.IssueCredentials(RoleRouter, 1, "edge", GenerateKey(), issueTime)),
		"another cluster":    foreign,
		"root key alone":     unknown,
		"spliced chain":      &spliced,
	} {
		// Every server accepts the client, so only the client can fail the handshake.
		server := credentials.ServerTLS(testProtocol)
		server.VerifyConnection = nil
		if _, err := runHandshake(t, config, server); (err == nil) != (credentials == removed) {
			t.Errorf("server=%q: error = %v", name, err)
		}
	}
}

func TestHTTPClientIsVerifiedAfterTheHandshake(t *testing.T) {
	_, controller, _ := createCluster()
	_, _, foreignDevice := createCluster()
	foreignDevice.ClusterID, foreignDevice.Roots = controller.ClusterID, controller.Roots
	state := must(runHandshake(t, foreignDevice.ClientTLS(ProtocolHTTP2, RoleController), controller.ServerTLS(ProtocolHTTP2)))
	if _, err := controller.VerifyPeer(state); !errors.Is(err, ErrUntrusted) {
		t.Errorf("VerifyPeer: error = %v, expected %v", err, ErrUntrusted)
	}
	if peer, err := ReadPeer(state); err == nil {
		t.Errorf("ReadPeer returned the unverified peer %+v", peer)
	}
}

func TestStandardVerifierAcceptsController(t *testing.T) {
	root, controller, _ := createCluster()
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(EncodeRoots([][]byte{root.Certificate}))
	rotated := rotateRoot(root, controller)
	for _, server := range []*Credentials{controller, rotated, must(rotated.RenewControllerLeaf("moved.example", issueTime))} {
		client := &tls.Config{RootCAs: pool, ServerName: "c1.example", Time: func() time.Time { return issueTime }}
		if _, err := runHandshake(t, client, server.ServerTLS(ProtocolHTTP1)); err != nil {
			t.Error(err)
		}
	}
}

func TestFilesRoundTrip(t *testing.T) {
	root, controller, device := createCluster()
	device.Controllers, device.Routers = []string{"c1.example:1"}, []RouterAddress{{"edge-1", "edge.example:2"}}
	path := filepath.Join(t.TempDir(), "key.pem")
	for _, credentials := range []*Credentials{controller, device} {
		if err := credentials.Save(path); err != nil {
			t.Fatal(err)
		}
		loaded := must(LoadCredentials(path))
		if credentials.Issuer == nil && !reflect.DeepEqual(loaded, credentials) {
			t.Errorf("loaded = %+v, expected %+v", loaded, credentials)
		}
		if credentials.Issuer != nil && !reflect.DeepEqual(loaded.Issuer.chain, credentials.Issuer.chain) {
			t.Error("issuer chain changed")
		}
		if _, err := tls.LoadX509KeyPair(path, path); err != nil {
			t.Errorf("standard PEM reader: %v", err)
		}
		if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("mode = %o, expected 600", mode)
		}
	}
	if err := root.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded := must(LoadRoot(path)); loaded.ClusterID != root.ClusterID || !loaded.key.Equal(root.key) {
		t.Error("root changed")
	}
	if _, err := LoadCredentials(path); err == nil {
		t.Error("LoadCredentials accepted a root key file")
	}
}

func FuzzParseCredentials(f *testing.F) {
	_, controller, device := createCluster()
	for _, credentials := range []*Credentials{controller, device} {
		path := filepath.Join(f.TempDir(), "key.pem")
		if err := credentials.Save(path); err != nil {
			f.Fatal(err)
		}
		f.Add(must(os.ReadFile(path)))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if credentials, err := ParseCredentials(content); err == nil && credentials.ID == 0 {
			t.Error("accepted credentials with ID 0")
		}
	})
}

func BenchmarkVerifyChain(b *testing.B) {
	_, _, device := createCluster()
	chain := must(parseChain(device.Chain))
	for _, cache := range []string{"cached", "uncached"} {
		b.Run(cache, func(b *testing.B) {
			for b.Loop() {
				if cache == "uncached" {
					verifiedIssuers.Clear()
				}
				if err := verifyChain(chain, device.Roots); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestRelayedChainAddsOnlyCrossSignedRoots(t *testing.T) {
	root, controller, device := createCluster()
	rotated := rotateRoot(root, controller)
	renewed := must(rotated.IssueCredentials(RoleIdentity, device.ID, device.Name, device.Key, issueTime))
	// The holder of an intermediate's key can also make it a self-signed root.
	template := newAuthorityTemplate(root.ClusterID, "intermediate as a root", issueTime)
	selfSigned := must(signCertificate(template, template, controller.Issuer.key.Public(), controller.Issuer.key))
	offered := append([][]byte{must(NewRoot(issueTime)).Certificate, selfSigned.Raw}, renewed.Roots...)
	if roots := must(device.WithRelayedChain(renewed.Chain, offered)).Roots; !reflect.DeepEqual(roots, renewed.Roots) {
		t.Errorf("root_count=%d, expected the successor and the previous root", len(roots))
	}
	if roots := must(device.WithRelayedChain(device.Chain, offered)).Roots; !reflect.DeepEqual(roots, device.Roots) {
		t.Errorf("without a cross certificate: root_count=%d, expected the previous root", len(roots))
	}
	if roots := must(device.WithRelayedChain(renewed.Chain, renewed.Roots[:1])).Roots; !reflect.DeepEqual(roots, renewed.Roots[:1]) {
		t.Errorf("after retirement: root_count=%d, expected the successor", len(roots))
	}
}
