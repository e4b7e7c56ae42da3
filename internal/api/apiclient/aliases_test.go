package apiclient

import (
	"strconv"
	"testing"
	"time"
)

func TestAliasesOfSettledRequestsAreBounded(t *testing.T) {
	client, aliases := &Client{state: &state{}}, map[string]string{"large.yaml": "#1"}
	client.state.addUnknown("unknown", time.Time{})
	client.SaveFileAliases("unknown", aliases)
	for index := range maxSettledRequests + 1 {
		client.SaveFileAliases(strconv.Itoa(index), aliases)
	}
	for requestID, isKept := range map[string]bool{"unknown": true, "0": false, "1": true} {
		if saved := client.GetFileAliases(requestID); (saved != nil) != isKept {
			t.Errorf("request_id=%s: aliases=%v, expected isKept=%t", requestID, saved, isKept)
		}
	}
}
