package routerapi

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxEagerReportSize bounds a CircuitReport that its connection's reader decodes. A takeover sends thousands of
// larger ones at once. Readers are not scheduled by class, so every login would wait for those.
const maxEagerReportSize = 2 << 10

var circuitReportField = new(wirev1.RouterMessage).ProtoReflect().Descriptor().Fields().ByName("circuits").Number()

// isCircuitReport reports whether the encoded RouterMessage has a CircuitReport, without decoding that.
func isCircuitReport(encoded []byte) bool {
	for len(encoded) > 0 {
		field, _, size := protowire.ConsumeField(encoded)
		if size < 0 || field == circuitReportField {
			return size > 0
		}
		encoded = encoded[size:]
	}
	return false
}

// submitReport leaves all work on a large CircuitReport to the background class.
func (r *Request) submitReport(encoded []byte) {
	r.operation, r.undecoded = findOperation("report"), bytes.Clone(encoded)
	r.operation.isCheap = false
	r.conn.executor.Submit(r)
}

// decodeReport reports whether the request of submitReport is valid. Otherwise it ends the connection.
func (r *Request) decodeReport() bool {
	err := r.message.UnmarshalVT(r.undecoded)
	r.undecoded = nil
	if err != nil || r.message.GetCircuits() == nil {
		r.conn.gateway.refuse(r.conn.wire, r.conn.peer, apierror.New(apierror.InvalidArgument, "decode a CircuitReport of size=%d: %v", r.size, err))
		return false
	}
	return true
}
