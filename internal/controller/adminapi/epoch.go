package adminapi

import (
	"io"
	"net/http"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxEpochReportSize and maxEarlierEpochs bound the work that an anonymous sender causes.
	maxEpochReportSize = 4 << 10
	maxEarlierEpochs   = 8
)

// receiveEpochs lets a router fence this controller although it cannot verify that router's certificate. Only a member's signature has any effect.
func (s *Server) receiveEpochs(writer http.ResponseWriter, request *http.Request) {
	report := new(wirev1.WitnessReport)
	if body, err := io.ReadAll(request.Body); err != nil || report.UnmarshalVT(body) != nil || len(report.EarlierEpochs) > maxEarlierEpochs {
		http.Error(writer, "the body is not a WitnessReport", http.StatusBadRequest)
		return
	}
	s.Node.ObserveEpochs(report)
	writer.WriteHeader(http.StatusNoContent)
}
