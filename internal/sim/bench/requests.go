package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// verifier returns nil if reply and err are the right answer.
type verifier func(reply *wirev1.ControllerMessage, err error) error

type requestBuilder func(*device, *rand.Rand) (*wirev1.RouterMessage, verifier)

// newRequestStream draws devices uniformly. The plan assigns them to routers with the scenario's skew.
func (f *fleet) newRequestStream(kind string, buildRequest requestBuilder) stream {
	return func(random *rand.Rand, started operation) {
		member := &f.devices[random.IntN(len(f.devices))]
		if kind == kindLogin {
			if refusal := member.router.admitLogin(); refusal != nil {
				started.finish(clock.ReadProcessClock(), refusal)
				return
			}
		}
		request, verify := buildRequest(member, random)
		member.startRequest(kind, request, verify, started)
	}
}

func (d *device) startRequest(kind string, request *wirev1.RouterMessage, verify verifier, started operation) {
	d.router.startRequest(request, func(reply *wirev1.ControllerMessage, err error) {
		// A router repeats a request that was shed, or whose denial awaits a write. Here it counts as failed.
		if reply != nil && !errors.Is(err, apierror.Overloaded) && !errors.Is(err, apierror.StaleReplica) {
			if err = verify(reply, err); err != nil {
				err = fmt.Errorf("%w: %s of %s: %w", errWrongAnswer, kind, d.Name(), err)
			}
		}
		started.finish(d.router.conn.LastReceived(), err)
	})
}

func (f *fleet) buildLogin(member *device, _ *rand.Rand) (*wirev1.RouterMessage, verifier) {
	return f.newLoginRequest(member), func(reply *wirev1.ControllerMessage, err error) error {
		if err != nil {
			return err
		}
		member.noteSession()
		return f.cluster.verifySession(reply.GetLogin().GetToken(), uint32(member.Identity), member.getPublicKey())
	}
}

// buildLookup starts from nothing, so every reply carries the whole view as one page.
func (f *fleet) buildLookup(member *device, _ *rand.Rand) (*wirev1.RouterMessage, verifier) {
	lookup := &wirev1.LookupRequest{Device: f.describeDevice(member), Token: member.token, MinIndex: f.views[member.Team].Load().GetIndex(), Position: &wirev1.ViewPosition{}}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: lookup}}, func(reply *wirev1.ControllerMessage, err error) error {
		if err != nil {
			return err
		}
		answer, verified := reply.GetLookup(), f.views[member.Team].Load()
		if answer.GetIndex() < lookup.MinIndex {
			return fmt.Errorf("index=%d is less than min_index=%d", answer.GetIndex(), lookup.MinIndex)
		}
		if verified == nil || !bytes.Equal(skipPosition(verified.Page), skipPosition(answer.GetPage())) {
			if err := f.verifyView(member.Team, answer.GetPage()); err != nil {
				return err
			}
		}
		if answer.GetIndex() > verified.GetIndex() {
			f.views[member.Team].Store(answer)
		}
		return nil
	}
}

// skipPosition returns the services of an encoded first page. Its position, which comes first, differs between identities.
func skipPosition(page []byte) []byte {
	_, _, size := protowire.ConsumeField(page)
	return page[max(0, size):]
}

func (f *fleet) verifyView(team int, encoded []byte) error {
	var view wirev1.ViewPage
	if err := view.UnmarshalVT(encoded); err != nil {
		return err
	}
	expected := f.cluster.plan.ListServiceNames(team)
	slices.SortFunc(view.Services, func(a, b *wirev1.ServiceEntry) int { return strings.Compare(a.Name, b.Name) })
	if !slices.EqualFunc(view.Services, expected, func(entry *wirev1.ServiceEntry, name string) bool { return entry.Name == name }) {
		return fmt.Errorf("view=%v, expected %v", view.Services, expected)
	}
	return nil
}

// buildConfirmation presents a token that the controller has not seen, as if another one had issued it.
func (f *fleet) buildConfirmation(member *device, _ *rand.Rand) (*wirev1.RouterMessage, verifier) {
	// After an error the token is empty, and the verifier reports the missing expiry.
	session, _ := token.ParseSession(member.token)
	session.IssuedAt = time.UnixMilli(f.beacon.Load().TimeMs)
	session.ExpiresAt = session.IssuedAt.Add(token.MaxSessionLifetime / 2)
	check := &wirev1.SessionCheck{Device: f.describeDevice(member)}
	check.Token, _ = token.IssueSession(token.SigningKey{ID: session.KeyID, Private: f.cluster.signingKey}, session)
	member.noteSession()
	request := &wirev1.ConfirmRequest{Sessions: []*wirev1.SessionCheck{check}}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Confirm{Confirm: request}}, func(reply *wirev1.ControllerMessage, err error) error {
		verdicts := reply.GetConfirm().GetSessions()
		if err == nil && (len(verdicts) != 1 || verdicts[0].Confirmation.GetSessionExpiryMs()/1000 != session.ExpiresAt.Unix()) {
			return fmt.Errorf("verdicts=%v, expected a session until %s", verdicts, session.ExpiresAt)
		}
		return err
	}
}
