package adminapi

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/go-jose/go-jose/v4"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

type health struct {
	Ready  bool `json:"ready"`
	Quorum bool `json:"quorum"`
	Logins bool `json:"logins"`
	Dials  bool `json:"dials"`
}

// serveHealth answers 200 without quorum, and after the lease has ended, because
// a supervisor that restarted the controller then would only make matters worse.
func (s *Server) serveHealth(writer http.ResponseWriter, _ *http.Request) {
	current, statusCode := s.readState(), http.StatusOK
	if !current.status.Ready {
		statusCode = http.StatusServiceUnavailable
	}
	writer.Header().Set(apicodec.QuorumAgeHeader, strconv.FormatInt(s.Node.ReadQuorumAge().Milliseconds(), 10))
	if current.status.Ready && current.status.Quorum && current.status.AgeKnown {
		writer.Header().Set(apicodec.LeaseAgeHeader, strconv.FormatInt(current.status.Age.Milliseconds(), 10))
	}
	writeJSON(writer, statusCode, health{
		Ready: current.status.Ready, Quorum: current.status.FollowsLeader(),
		Logins: current.checkLease(lease.Login) == nil, Dials: current.checkLease(lease.Dial) == nil,
	})
}

func (s *Server) serveJWKS(writer http.ResponseWriter, _ *http.Request) {
	current := s.readState()
	if err := current.checkLease(lease.LocalRead); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var keys jose.JSONWebKeySet
	for controller := range current.snapshot.Controllers() {
		for _, key := range controller.SigningKeys {
			keys.Keys = append(keys.Keys, jose.JSONWebKey{
				Key: ed25519.PublicKey(key.PublicKey), Algorithm: string(jose.EdDSA), Use: "sig",
				KeyID: token.KeyID{Controller: ids.Controller(controller.Id), Key: key.Id}.String(),
			})
		}
	}
	writeJSON(writer, http.StatusOK, keys)
}

func writeJSON[Body health | jose.JSONWebKeySet](writer http.ResponseWriter, statusCode int, body Body) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-cache")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body)
}
