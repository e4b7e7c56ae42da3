package egress

import (
	"crypto/ecdh"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// countingHost counts the frames that reach a listener.
type countingHost struct {
	protocol.Conn
	frameCount int
}

func (h *countingHost) Send(protocol.Flow, protocol.FrameType, protocol.Flags, []byte, []byte) {
	h.frameCount++
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOpenWithInvalidPassReachesNoHostAndLeavesNoState(t *testing.T) {
	generateKey := func() *ecdh.PrivateKey { return must(ecdh.X25519().GenerateKey(nil)) }
	routerKey, controllerKey := generateKey(), generateKey()
	clusterTime := time.UnixMilli(1_800_000_000_000)
	seal := func(issuerKey *ecdh.PrivateKey, alter func(*token.Pass)) []byte {
		pass := token.Pass{Controller: 1, Ingress: 1, Service: 3, Binding: 7, ExpiresAt: clusterTime.Add(time.Hour)}
		alter(&pass)
		return must(token.DerivePassKey(issuerKey, routerKey.PublicKey().Bytes(), "cluster")).AppendSealed(nil, pass)
	}
	for name, sealed := range map[string][]byte{
		"valid":            seal(controllerKey, func(*token.Pass) {}),
		"absent":           nil,
		"forged":           seal(generateKey(), func(*token.Pass) {}),
		"expired":          seal(controllerKey, func(pass *token.Pass) { pass.ExpiresAt = clusterTime }),
		"of no member":     seal(controllerKey, func(pass *token.Pass) { pass.Controller++ }),
		"of other ingress": seal(controllerKey, func(pass *token.Pass) { pass.Ingress++ }),
		"of other service": seal(controllerKey, func(pass *token.Pass) { pass.Service++ }),
		"of other binding": seal(controllerKey, func(pass *token.Pass) { pass.Binding++ }),
	} {
		environment := &machine.Environment{Settings: machine.Settings{Self: 2, Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler), Clock: clock.System{}, ClusterID: "cluster", ExchangeKey: routerKey}}
		state := must(controllers.LoadStateStore("", &pki.Credentials{}))
		state.AcceptConfig(&wirev1.RouterConfig{Controllers: []*wirev1.ControllerInfo{{Id: 1, ExchangeKey: controllerKey.PublicKey().Bytes()}}})
		e := &judgedEgress{now: 1}
		pool := controllers.NewPool(e.now, environment, state, e)
		e.Egress = New(e.now, environment, pool, link.NewTable(environment, nil))
		controller := &judgingController{network: e, status: &wirev1.Status{Ready: true, Beacon: &wirev1.Beacon{TimeMs: clusterTime.UnixMilli()}}}
		controller.session = must(pool.Add(e.now, 1, nil, controller))
		e.runFor(time.Millisecond)
		host := &countingHost{}
		if err := e.Bind(e.now, NewHost(host), "wms", &wirev1.Presence{ServiceId: 3, Binding: 7}, nil); err != nil {
			t.Fatal(err)
		}

		e.HandleFrame(e.now, 0, &protocol.Header{Path: must(protocol.NewPath(uint32(1), 2)), Kind: protocol.KindOpen, Binding: 7, Identity: 5, Pass: sealed}, nil)
		if expected := map[string]int{"valid": 1}[name]; host.frameCount != expected || e.AccessCount() != expected {
			t.Errorf("pass %s: frame_count=%d access_count=%d, expected %d", name, host.frameCount, e.AccessCount(), expected)
		}
	}
}
