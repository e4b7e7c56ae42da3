package controller_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

func compressText(text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	must(io.WriteString(writer, text))
	_ = writer.Close()
	return compressed.String()
}

func wrapInEnvelope(message string) string {
	return string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + message
}

// encodeEmptyPuts returns an ApplyRequest with putCount empty objects.
func encodeEmptyPuts(putCount int) string {
	transaction := bytes.Repeat(must((&apiv1.Transaction{Puts: []*apiv1.Object{{}}}).MarshalVT()), putCount)
	number := new(apiv1.ApplyRequest).ProtoReflect().Descriptor().Fields().ByName("transaction").Number()
	return string(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), transaction))
}

func TestUnreadableRequestsGetShortCodedErrors(t *testing.T) {
	const (
		apply, list, backup = apiv1connect.ConfigServiceApplyProcedure, apiv1connect.ConfigServiceListProcedure, apiv1connect.ClusterServiceBackupProcedure
		maxResponseSize     = 4 << 10
	)
	c := startCluster(t, 1)
	httpClient := c.newHTTPClient(c.Files.AdminIdentity)
	for _, testCase := range []struct {
		name, procedure, contentType, encoding, body string
		expectedStatus                               int
		expectedText                                 string
	}{
		{"malformed JSON", list, "json", "", "{", 400, "unmarshal"},
		{"long field name", apply, "json", "", `{"` + strings.Repeat("x", 1<<20) + `": 1}`, 400, "unknown field"},
		{"empty JSON objects", apply, "json", "", `{"transaction": {"puts": [` + strings.Repeat("{},", 3*store.MaxOperations) + "{}]}}", 400, "messages"},
		{"empty binary objects", apply, "proto", "", encodeEmptyPuts(3 * store.MaxOperations), 400, "messages"},
		{"unknown binary field", apply, "proto", "", "\xf8\x07\x01", 400, "unknown field number 127"},
		{"oversized gzip", list, "json", "gzip", compressText(strings.Repeat(" ", 1<<20) + "{}"), 400, "more than 65536 bytes"},
		{"unknown compression", list, "json", "br", "{}", 400, "compression"},
		{"unknown content type", list, "xml", "", "{}", 415, ""},
		{"gRPC", list, "grpc", "", wrapInEnvelope("\xff"), 200, "unmarshal"},
		{"gRPC-Web", list, "grpc-web", "", wrapInEnvelope("\xff"), 200, "unmarshal"},
		{"stream", backup, "connect+json", "", wrapInEnvelope("{"), 200, "unmarshal"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, c.formatURL(testCase.procedure), strings.NewReader(testCase.body)))
			request.Header.Set("Content-Type", "application/"+testCase.contentType)
			request.Header.Set("Content-Encoding", testCase.encoding)
			response, err := httpClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			body := must(io.ReadAll(response.Body))
			// The protocols put the code in a header, a trailer or the body.
			text := fmt.Sprint(string(body), response.Header, response.Trailer)
			hasCode := strings.Contains(text, apicodec.ErrorCodeHeader) && strings.Contains(text, "INVALID_ARGUMENT")
			if response.StatusCode != testCase.expectedStatus || !hasCode || !strings.Contains(text, testCase.expectedText) || len(text) > maxResponseSize {
				t.Errorf("status=%d response=%.1000q, expected %d, INVALID_ARGUMENT and %q", response.StatusCode, text, testCase.expectedStatus, testCase.expectedText)
			}
		})
	}
}
