package adminapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

func TestEveryProcedureHasARule(t *testing.T) {
	procedureCount := 0
	protoregistry.GlobalFiles.RangeFilesByPackage("holdfast.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				procedureCount++
				procedure := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(methodIndex).Name())
				if rules[procedure].listeners == 0 {
					t.Errorf("%s is not in rules, so no listener serves it", procedure)
				}
			}
		}
		return true
	})
	if procedureCount == 0 {
		t.Error("the registry has no procedure")
	}
}

func TestRouteWithoutARuleIsNotServed(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/", func(_ http.ResponseWriter, request *http.Request) { t.Errorf("%s was served", request.URL.Path) })
	for _, listener := range []listeners{onNetwork, onLocalSocket} {
		response := httptest.NewRecorder()
		applyRules(routes, listener).ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/holdfast.v1.ConfigService/Unlisted", nil))
		if response.Code != http.StatusNotFound {
			t.Errorf("status = %d, expected 404", response.Code)
		}
	}
	if required := readAccess(t.Context()).required; required != store.PermissionAdminister {
		t.Errorf("a request with no rule requires %s, expected admin", required)
	}
}
