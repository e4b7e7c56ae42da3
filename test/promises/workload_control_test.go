package promises

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	registerCount = 3
	writePrefix   = "write-"
)

// runPeriodically calls step every period, one call at a time, until the workload ends.
func (c *cluster) runPeriodically(period time.Duration, step func()) {
	c.workers.Go(func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for c.workload.Err() == nil {
			step()
			select {
			case <-ticker.C:
			case <-c.workload.Done():
			}
		}
	})
}

func (c *cluster) startControlWorkload(seed uint64) {
	devices := c.openEndpoints(c.enroll("api-device", "device"))
	for index, controller := range c.admin {
		for writerIndex := range *writerCount {
			random := rand.New(rand.NewPCG(seed, uint64(100+*writerCount*index+writerIndex)))
			c.runPeriodically(100*time.Millisecond, func() { c.performWrite(controller, random) })
		}
		// These readers send no min_index, because one controller's index must not fall by itself.
		c.runPeriodically(50*time.Millisecond, func() { c.performList("local-"+controller.name, controller, &apiv1.ListRequest{}) })
		c.runPeriodically(100*time.Millisecond, func() {
			c.performList("linearizable-"+controller.name, controller, &apiv1.ListRequest{Linearizable: true})
		})
		c.runPeriodically(200*time.Millisecond, func() { c.probeDeviceAPI(devices[index]) })
		c.runPeriodically(250*time.Millisecond, func() {
			_, result := c.fetchStatus(controller)
			appendEvent(&c.recorder, &c.Statuses, result)
			c.recordOwners(controller)
		})

		random, minIndex := rand.New(rand.NewPCG(seed, uint64(200+index))), uint64(0)
		c.runPeriodically(100*time.Millisecond, func() {
			target := c.admin[random.IntN(len(c.admin))]
			minIndex = max(minIndex, c.performList(fmt.Sprintf("roaming-%d", index), target, &apiv1.ListRequest{MinIndex: minIndex}))
		})
	}
	c.runPeriodically(500*time.Millisecond, c.performCommandWrite)
	random := rand.New(rand.NewPCG(seed, 500))
	c.runPeriodically(250*time.Millisecond, func() {
		w := c.newWrite()
		w.Attempts = []attempt{c.sendWrite(chooseOne(random, c.admin...), w, buildPadding()...)}
		appendEvent(&c.recorder, &c.Writes, w)
	})
	for _, device := range c.devices {
		c.runPeriodically(100*time.Millisecond, func() { c.performLookup(device) })
	}
}

func (c *cluster) newWrite() write {
	id := c.lastID.Add(1)
	return write{ID: fmt.Sprint(writePrefix, id), Register: int(id % registerCount)}
}

func formatRegister(register, half int) string { return fmt.Sprintf("register-%d-%d", register, half) }

// performWrite sends a new write to controller. It then sometimes repeats or resolves it elsewhere, whatever the result was.
func (c *cluster) performWrite(controller endpoint, random *rand.Rand) {
	w := c.newWrite()
	w.Attempts = []attempt{c.sendWrite(controller, w)}
	if w.Attempts[0].Code == codeNotSent {
		return
	}
	if w.Attempts[0].Code == codeOK && random.IntN(8) > 0 || random.IntN(3) == 0 {
		appendEvent(&c.recorder, &c.Writes, w)
		return
	}
	resolve, order := random.IntN(2) == 0, random.Perm(len(c.admin))
	c.workers.Go(func() {
		if resolve {
			w.Attempts = append(w.Attempts, c.resolveWrite(c.admin[order[0]], w))
		}
		time.Sleep(time.Second)
		w.Attempts = append(w.Attempts, c.sendWrite(c.admin[order[1]], w))
		appendEvent(&c.recorder, &c.Writes, w)
	})
}

// buildPadding returns 400 kB of objects, so that logs are compacted every 10 s and members must catch up from snapshots.
func buildPadding() (puts []*apiv1.Object) {
	var attributes []string
	for index := range 20 {
		attributes = append(attributes, fmt.Sprintf("padding-%040d", index))
	}
	for index := range 400 {
		puts = append(puts, &apiv1.Object{Body: &apiv1.Object_Identity{Identity: &apiv1.Identity{Name: fmt.Sprint("padding-", index), Attributes: attributes}}})
	}
	return puts
}

func (c *cluster) sendWrite(controller endpoint, w write, puts ...*apiv1.Object) attempt {
	puts = append(puts, &apiv1.Object{Body: &apiv1.Object_Identity{Identity: &apiv1.Identity{Name: w.ID}}})
	for half := range 2 {
		service := &apiv1.Service{Name: formatRegister(w.Register, half), Attributes: []string{"register", w.ID}}
		puts = append(puts, &apiv1.Object{Body: &apiv1.Object_Service{Service: service}})
	}
	var response *apiv1.ApplyResponse
	result := c.performCall("writer", controller.name, func(ctx context.Context) (err error) {
		response, err = controller.config.Apply(ctx, &apiv1.ApplyRequest{RequestId: w.ID, Transaction: &apiv1.Transaction{Puts: puts}})
		return err
	})
	result.Index = response.GetIndex()
	return attempt{call: result, Applied: result.Code == codeOK, RegionDurable: response.GetRegionDurable()}
}

func (c *cluster) resolveWrite(controller endpoint, w write) attempt {
	var response *apiv1.ResolveRequestResponse
	result := c.performCall("writer", controller.name, func(ctx context.Context) (err error) {
		response, err = controller.config.ResolveRequest(ctx, &apiv1.ResolveRequestRequest{RequestId: w.ID})
		return err
	})
	result.Index = response.GetIndex()
	return attempt{call: result, Resolve: true, Applied: response.GetApplied()}
}

func (c *cluster) performCommandWrite() {
	w := c.newWrite()
	manifest := formatIdentity(w.ID, "marker")
	for half := range 2 {
		manifest += fmt.Sprintf("---\nkind: Service\nname: %s\nattributes: [register, %s]\n", formatRegister(w.Register, half), w.ID)
	}
	var response struct {
		Index         uint64
		RegionDurable bool `json:"region_durable"`
	}
	result := c.performCall("command", "", func(context.Context) error {
		output, err := c.runAsAdmin(manifest, "apply", "-f", "-", "--request-id", w.ID)
		if err != nil {
			return err
		}
		return json.Unmarshal(output, &response)
	})
	result.Index = response.Index
	w.Attempts = []attempt{{call: result, Applied: result.Code == codeOK, RegionDurable: response.RegionDurable}}
	appendEvent(&c.recorder, &c.Writes, w)
}

// settleWrites resolves every write with an unanswered attempt, then reads the final state. The workload must have ended.
func (c *cluster) settleWrites() {
	slots := make(chan struct{}, 32)
	for index := range c.Writes {
		if w := &c.Writes[index]; slices.ContainsFunc(w.Attempts, attempt.isUnknown) {
			slots <- struct{}{}
			c.workers.Go(func() {
				defer func() { <-slots }()
				c.expectWithin(checkDurability, "resolve "+w.ID, convergenceTimeout, func() error {
					result := c.resolveWrite(c.admin[index%len(c.admin)], *w)
					w.Attempts = append(w.Attempts, result)
					return result.toError()
				})
			})
		}
	}
	c.workers.Wait()
	response, err := c.admin[0].config.List(c.t.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Linearizable: true})
	c.requireNoError(err)
	c.FinalIdentities = map[string]bool{}
	for _, object := range response.Objects {
		c.FinalIdentities[object.GetIdentity().Name] = true
	}
}

func (a attempt) isUnknown() bool {
	return !a.Resolve && (a.Code == codeOutcomeUnknown || a.Code == codeNoAnswer)
}

func (c call) toError() error {
	if c.Code == codeOK {
		return nil
	}
	return fmt.Errorf("%s: %s", c.Code, c.Message)
}

func (r *read) addService(name string, attributes []string) {
	var register, half int
	if _, err := fmt.Sscanf(name, "register-%d-%d", &register, &half); err == nil {
		for _, attribute := range attributes {
			if strings.HasPrefix(attribute, writePrefix) {
				r.Values[register][half] += attribute
			}
		}
	}
}

// performList returns the index of the read, or 0 if it failed.
func (c *cluster) performList(client string, controller endpoint, request *apiv1.ListRequest) uint64 {
	request.Kinds = []apiv1.Kind{apiv1.Kind_KIND_SERVICE}
	var response *apiv1.ListResponse
	result := read{Linearizable: request.Linearizable, call: c.performCall(client, controller.name, func(ctx context.Context) (err error) {
		response, err = controller.config.List(ctx, request)
		return err
	})}
	result.Index = response.GetIndex()
	for _, object := range response.GetObjects() {
		result.addService(object.GetService().Name, object.GetService().Attributes)
	}
	appendEvent(&c.recorder, &c.Reads, result)
	return result.Index
}

func (c *cluster) performLookup(device *sdk.Client) {
	var view sdk.View
	result := read{call: c.performCall(device.Name(), "", func(ctx context.Context) (err error) {
		view, err = device.Services(ctx)
		return err
	})}
	result.Index = view.Index
	for _, service := range view.Services {
		result.addService(service.Name, service.Attributes)
	}
	appendEvent(&c.recorder, &c.Reads, result)
}

// probeDeviceAPI performs a login, a certificate renewal and a lookup.
func (c *cluster) probeDeviceAPI(controller endpoint) {
	var session *apiv1.LoginResponse
	result := c.performCall("login", controller.name, func(ctx context.Context) (err error) {
		session, err = controller.device.Login(ctx, &apiv1.LoginRequest{})
		return err
	})
	c.recordLogin(result, session.GetToken())
	c.recordLogin(c.performCall("renewal", controller.name, func(ctx context.Context) error {
		_, err := controller.device.RenewCertificate(ctx, &apiv1.RenewCertificateRequest{})
		return err
	}), "")

	var view *apiv1.ListServicesResponse
	lookup := read{call: c.performCall("lookup-"+controller.name, controller.name, func(ctx context.Context) (err error) {
		view, err = controller.device.ListServices(ctx, &apiv1.ListServicesRequest{})
		return err
	})}
	lookup.Index = view.GetIndex()
	for _, service := range view.GetServices() {
		lookup.addService(service.Name, service.Attributes)
	}
	appendEvent(&c.recorder, &c.Reads, lookup)
}

func (c *cluster) recordLogin(result call, token string) {
	event := login{call: result}
	if segments := strings.Split(token, "."); len(segments) == 3 {
		var claims struct{ Iat, Exp int64 }
		payload, _ := base64.RawURLEncoding.DecodeString(segments[1])
		if json.Unmarshal(payload, &claims) != nil || claims.Exp == 0 {
			event.Code = codeWrongReply
		}
		event.Lifetime, event.Remaining = time.Duration(claims.Exp-claims.Iat)*time.Second, time.Until(time.Unix(claims.Exp, 0))
	}
	appendEvent(&c.recorder, &c.Logins, event)
}

// recordOwners returns the number of circuits that controller owns, or -1 if it does not answer.
func (c *cluster) recordOwners(controller endpoint) int {
	circuitCount := -1
	c.performCall("owners", controller.name, func(ctx context.Context) error {
		response, err := controller.runtime.ListCircuits(ctx, &apiv1.ListRuntimeRequest{})
		if err != nil {
			return err
		}
		for _, circuit := range response.Circuits {
			appendEvent(&c.recorder, &c.Ownerships, ownership{circuit.Id, circuit.Owner, circuit.Epoch})
		}
		circuitCount = len(response.Circuits)
		return nil
	})
	return circuitCount
}
