package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newEdit(kind apiv1.Kind, name, json, version string) *apiv1.Edit {
	return &apiv1.Edit{Object: &apiv1.Reference{Kind: kind, Name: name}, Json: json, Version: version}
}

func TestPreviewEdit(t *testing.T) {
	const service, identity = apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_IDENTITY
	snapshot := buildSnapshot(t, &apiv1.Identity{Name: "scanner"}, &apiv1.Service{Name: "wms", Attributes: []string{"warehouse"}},
		&apiv1.Policy{Name: "all", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{All: true}, Services: &apiv1.Selector{AnyOf: []string{"warehouse"}}})
	previewEdit := func(edit *apiv1.Edit) (*apiv1.EditPreview, error) {
		return PreviewEdit(t.Context(), snapshot, edit, func(transaction *apiv1.Transaction) (*store.Snapshot, *apiv1.ApplyResponse, error) {
			next, result, err := snapshot.DryRunPrepared(transaction)
			return next, &apiv1.ApplyResponse{Result: result}, err
		})
	}
	document, err := EncodeDocument(snapshot.Get(service, "wms"), 0)
	if err != nil {
		t.Fatal(err)
	}
	if preview, err := previewEdit(newEdit(service, "wms", document.Json, document.Version)); err != nil || preview.ChangeCount != 0 {
		t.Errorf("unmodified document: preview = %v, error = %v, expected no change", preview, err)
	}
	expected := &apiv1.EditPreview{
		Index: snapshot.Index(), Diff: "~ service wms\n    - attributes: [warehouse]\n", ChangeCount: 1,
		Losses: []*apiv1.AccessChange{{Action: apiv1.Action_ACTION_DIAL, IdentityCount: 1, Groups: []*apiv1.AccessGroup{
			{Identities: []string{"scanner"}, IdentityCount: 1, Targets: []string{"wms"}, TargetCount: 1},
		}}},
	}
	if preview, err := previewEdit(newEdit(service, "wms", `{"kind":"Service","name":"wms"}`, document.Version)); err != nil || !proto.Equal(preview, expected) {
		t.Errorf("preview = %v, error = %v, expected %v", preview, err, expected)
	}
	for _, testCase := range []struct {
		edit           *apiv1.Edit
		expectedCode   apierror.Code
		expectedPrefix string
	}{
		{newEdit(service, "wms", document.Json, ""), apierror.Conflict, `service "wms" already exists`},
		{newEdit(service, "wms", "", "1"), apierror.Conflict, `service "wms" was changed`},
		{newEdit(service, "erp", `{"kind":"Service","name":"erp"}`, "1"), apierror.Conflict, `service "erp" was deleted`},
		{newEdit(service, "erp", document.Json, ""), apierror.InvalidArgument, `json defines service "wms"`},
		{newEdit(service, "a", `[{"kind":"Service","name":"a"},{"kind":"Service","name":"b"}]`, ""), apierror.InvalidArgument, "json has 2 objects"},
		{newEdit(service, "a b", `{"kind":"Service","name":"a b"}`, ""), apierror.InvalidArgument, `name "a b" has ' '`},
		{newEdit(apiv1.Kind_KIND_POLICY, "p", `{"kind":"Policy","name":"p","action":"dial","identities":{"names":["absent"]},"services":{"all":true}}`, ""),
			apierror.InvalidArgument, `policy "p": identity "absent" does not exist`},
		{newEdit(identity, "root", `{"kind":"Identity","name":"root","admin":true}`, ""), apierror.InvalidArgument, `identity "root" has other fields`},
		{newEdit(identity, "scanner", "", ""), apierror.InvalidArgument, "kind=KIND_IDENTITY"},
		{nil, apierror.InvalidArgument, "kind=KIND_UNSPECIFIED"},
	} {
		if _, err := previewEdit(testCase.edit); !errors.Is(err, testCase.expectedCode) || !strings.HasPrefix(apierror.ToProto(err).Message, testCase.expectedPrefix) {
			t.Errorf("edit %v: error = %v, expected %v: %s", testCase.edit, err, testCase.expectedCode, testCase.expectedPrefix)
		}
	}
}

func TestFindObjectsPagesThePoliciesThatMatch(t *testing.T) {
	var bodies []proto.Message
	var names []string
	for index := range 250 {
		names = append(names, fmt.Sprintf("device-%03d", index))
		bodies = append(bodies, &apiv1.Identity{Name: names[index]}, &apiv1.Policy{
			Name: fmt.Sprintf("p%03d", index), Action: apiv1.Action_ACTION_USE_ROUTER, Identities: &apiv1.Selector{Names: names}, Routers: &apiv1.Selector{All: true},
		})
	}
	request := &apiv1.FindObjectsRequest{Kind: apiv1.Kind_KIND_POLICY, Query: "Device-120 use_router", Offsets: map[string]uint32{"objects": 100}}
	found, err := FindObjects(buildSnapshot(t, bodies...), request)
	if err != nil || found.MatchCount != 130 || len(found.Policies) != 30 {
		t.Fatalf("response = %v, error = %v, expected 30 of 130 policies", found, err)
	}
	if first := found.Policies[0]; first.Name != "p220" || len(first.Identities.Selector.Names) != 5 || first.Identities.OmittedNameCount != 216 || !first.Targets.Selector.All {
		t.Errorf("first policy = %v, expected p220 with 5 of its 221 names, and all routers", first)
	}
}

// fakeEditor counts writes. Only the identity "admin" has a role.
type fakeEditor struct {
	Editor
	writeCount int
}

func (*fakeEditor) List(_ context.Context, request *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	return &apiv1.ListResponse{Objects: store.Put(&apiv1.Identity{Name: request.Name, Admin: new(request.Name == "admin")}).Puts}, nil
}

func (e *fakeEditor) Apply(context.Context, *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	e.writeCount++
	return &apiv1.ApplyResponse{}, nil
}

func (e *fakeEditor) ResolveRequest(context.Context, string) (*apiv1.ResolveRequestResponse, error) {
	e.writeCount++
	return &apiv1.ResolveRequestResponse{}, nil
}

func (e *fakeEditor) CreateEnrollment(context.Context, *apiv1.CreateEnrollmentRequest) (*apiv1.CreateEnrollmentResponse, error) {
	e.writeCount++
	return &apiv1.CreateEnrollmentResponse{}, nil
}

func TestEditorWritesOnlyForAPostFromTheSameOrigin(t *testing.T) {
	countWrites := func(method, route, message, header, value string) int {
		target, body := "http://127.0.0.1:7000"+Path+"data/"+route, url.Values{"request": {message}}.Encode()
		if method == http.MethodGet {
			target += "?" + body
		}
		request, editor := httptest.NewRequest(method, target, strings.NewReader(body)), &fakeEditor{}
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set(header, value)
		AddEditor(http.NotFoundHandler(), editor).ServeHTTP(httptest.NewRecorder(), request)
		return editor.writeCount
	}
	const deletion = `"edit":{"object":{"kind":"KIND_SERVICE","name":"wms"}}`
	for route, message := range map[string]string{"apply": `{` + deletion + `,"expectedIndex":1,"requestId":"a"}`, "resolve": `{"requestId":"a"}`, "token": `{"name":"scanner"}`} {
		for _, testCase := range []struct {
			method, header, value string
			expectedCount         int
		}{
			{http.MethodPost, "Sec-Fetch-Site", "same-origin", 1},
			{http.MethodPost, "Sec-Fetch-Site", "same-site", 0},
			{http.MethodPost, "Sec-Fetch-Site", "cross-site", 0},
			{http.MethodPost, "Origin", "http://127.0.0.1:7001", 0},
			{http.MethodGet, "Sec-Fetch-Site", "same-origin", 0},
		} {
			if count := countWrites(testCase.method, route, message, testCase.header, testCase.value); count != testCase.expectedCount {
				t.Errorf("%s %+v: write count = %d", route, testCase, count)
			}
		}
	}
	for _, refused := range [][2]string{
		{"token", `{"name":"admin"}`},
		{"token", `{"key":{"name":"reusable"}}`},
		{"apply", `{` + deletion + `,"requestId":"a"}`},
		{"apply", `{"edit":{"object":{"kind":"KIND_IDENTITY","name":"admin"},"json":"{\"kind\":\"Identity\",\"name\":\"admin\"}"},"expectedIndex":1,"requestId":"a"}`},
	} {
		if count := countWrites(http.MethodPost, refused[0], refused[1], "Sec-Fetch-Site", "same-origin"); count != 0 {
			t.Errorf("%s: write count = %d, expected 0", refused, count)
		}
	}
}
