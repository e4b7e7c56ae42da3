package edge

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (d *Device) relayLookup(now clock.Instant, requestID uint64, request *wirev1.LookupRequest) {
	request.Device, request.TokenHash = d.identity, nil
	if request.Directory {
		request.SourceAddress = d.sourceAddress
		d.relayDirectoryLookup(now, requestID, request, new(controllers.Opinions), nil)
	} else {
		d.relayViewLookup(now, requestID, request)
	}
}

func newLookupCall(request *wirev1.LookupRequest) controllers.Call {
	return controllers.Call{Need: controllers.NeedDial, MinIndex: request.MinIndex, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: request}}}
}

// relayViewLookup replaces a token that a controller has seen with its hash, because each watcher
// asks after each edit, and a token of 1 KB would be most of that traffic.
func (d *Device) relayViewLookup(now clock.Instant, requestID uint64, request *wirev1.LookupRequest) {
	tokenHash, relayed := token.HashSession(request.Token), request
	if tokenHash == d.lookupTokenHash {
		relayed = request.CloneVT()
		relayed.Token, relayed.TokenHash = "", tokenHash[:]
	}
	call := newLookupCall(relayed)
	call.IsLinearizable = request.Linearizable
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) {
		// A controller of v0.4.1 finds the token missing.
		lacksToken := reply.GetLookup().GetNeedsToken() || apierror.Code(reply.GetError().GetCode()) == apierror.Unauthenticated
		if lacksToken && relayed != request {
			clear(d.lookupTokenHash[:])
			d.relayViewLookup(now, requestID, request)
			return
		}
		if len(reply.GetLookup().GetPage()) > 0 {
			d.lookupTokenHash = tokenHash
		}
		d.forwardReply(requestID, reply)
	}
	d.relay(now, requestID, call)
}

// relayDirectoryLookup asks a controller that asked does not cover. While a directory has unheard routers,
// it goes on to those that hear others. answer is nil until one has answered.
func (d *Device) relayDirectoryLookup(now clock.Instant, requestID uint64, request *wirev1.LookupRequest, asked *controllers.Opinions, answer *wirev1.ControllerMessage) {
	call := newLookupCall(request)
	call.Opinions = asked
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) {
		if answer == nil {
			answer = reply
		} else {
			mergeHeardAddresses(answer.GetLookup(), reply.GetLookup())
		}
		if reply.GetLookup() != nil && len(answer.GetLookup().UnheardRouters) > 0 && d.server.pool.HasOtherOpinion(asked) {
			d.relayDirectoryLookup(now, requestID, request, asked, answer)
		} else {
			d.forwardReply(requestID, answer)
		}
	}
	d.relay(now, requestID, call)
}

// mergeHeardAddresses gives the unheard routers of answer the addresses that the controller of other hears. other may be nil.
func mergeHeardAddresses(answer, other *wirev1.LookupReply) {
	var merged, offered apiv1.Directory
	if merged.UnmarshalVT(answer.View) != nil || offered.UnmarshalVT(other.GetView()) != nil {
		return
	}
	for _, heard := range offered.Routers {
		if !slices.Contains(answer.UnheardRouters, heard.Name) || slices.Contains(other.UnheardRouters, heard.Name) {
			continue
		}
		isSame := func(name string) bool { return name == heard.Name }
		answer.UnheardRouters = slices.DeleteFunc(answer.UnheardRouters, isSame)
		merged.UnknownRouters = slices.DeleteFunc(merged.UnknownRouters, isSame)
		merged.Routers = append(slices.DeleteFunc(merged.Routers, func(listed *apiv1.RouterAddress) bool { return isSame(listed.Name) }), heard)
	}
	answer.View, _ = merged.MarshalVT() // The generated encoder has no failure case.
}
