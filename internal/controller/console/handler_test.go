package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

type fakeBlocker map[string]bool

func (b fakeBlocker) Block(_ context.Context, identity string) (*apiv1.BlockResponse, error) {
	b[identity] = true
	return &apiv1.BlockResponse{}, nil
}

func (b fakeBlocker) Unblock(_ context.Context, identity string) (*apiv1.ApplyResponse, error) {
	delete(b, identity)
	return &apiv1.ApplyResponse{}, nil
}

func TestActionsTakeOnlyAPostFromTheSameOrigin(t *testing.T) {
	for _, testCase := range []struct {
		method, header, value string
		isAccepted            bool
	}{
		{http.MethodPost, "Sec-Fetch-Site", "same-origin", true},
		{http.MethodPost, "Sec-Fetch-Site", "same-site", false},
		{http.MethodPost, "Sec-Fetch-Site", "cross-site", false},
		{http.MethodPost, "Origin", "http://127.0.0.1:7001", false},
		{http.MethodGet, "Sec-Fetch-Site", "same-origin", false},
	} {
		blocker := fakeBlocker{"found": true}
		for _, route := range []string{`block?request={"identity":"stolen"}`, `unblock?request={"identity":"found"}`} {
			request := httptest.NewRequest(testCase.method, "http://127.0.0.1:7000"+Path+"data/"+route, nil)
			request.Header.Set(testCase.header, testCase.value)
			AddActions(http.NotFoundHandler(), blocker).ServeHTTP(httptest.NewRecorder(), request)
		}
		if blocker["stolen"] != testCase.isAccepted || blocker["found"] == testCase.isAccepted {
			t.Errorf("%+v: blocks = %v", testCase, blocker)
		}
	}
}
