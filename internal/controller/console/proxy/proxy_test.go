package proxy

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
)

func TestGuard(t *testing.T) {
	var links []string
	echoPath := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.URL.Path)
	})
	guard := NewGuard(echoPath, func(path string) { links = append(links, path) })
	sendRequest := func(host, path, cookie string) *httptest.ResponseRecorder {
		request, recorder := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Host = host
		request.Header.Set("Cookie", cookieName+"="+cookie)
		guard.ServeHTTP(recorder, request)
		return recorder
	}
	const host = "127.0.0.1:7000"
	if refused := sendRequest("other.example:7000", links[0], ""); refused.Code != http.StatusMisdirectedRequest || len(links) != 1 {
		t.Fatalf("login with a foreign Host: status = %d with %d links, expected 421 and an unused link", refused.Code, len(links))
	}
	login := sendRequest(host, links[0], "")
	cookie, err := http.ParseSetCookie(login.Header().Get("Set-Cookie"))
	if err != nil {
		t.Fatal(err)
	}
	page := login.Header().Get("Location")
	if !cookie.HttpOnly || len(cookie.Path) < 20 || page != cookie.Path+console.Path {
		t.Fatalf("cookie = %v, location = %q, expected an HttpOnly cookie scoped to the location's random prefix", cookie, page)
	}
	if body := sendRequest(host, page, cookie.Value).Body.String(); body != console.Path {
		t.Errorf("forwarded path = %q, expected %q", body, console.Path)
	}
	for _, testCase := range []struct {
		name, host, path, cookie string
		expectedStatus           int
	}{
		{"accepts forwarded port", "localhost:9000", page, cookie.Value, http.StatusOK},
		{"accepts IPv6 loopback", "[::1]:7000", page, cookie.Value, http.StatusOK},
		{"accepts replacement link", host, links[1], "", http.StatusSeeOther},
		{"refuses used link", host, links[0], "", http.StatusUnauthorized},
		{"refuses missing token", host, loginPath, "", http.StatusUnauthorized},
		{"refuses empty cookie", host, page, "", http.StatusUnauthorized},
		{"refuses wrong cookie", host, page, cookie.Value + "A", http.StatusUnauthorized},
		{"refuses path without prefix", host, console.Path, cookie.Value, http.StatusUnauthorized},
		{"refuses foreign host", "127.0.0.1.other.example", page, cookie.Value, http.StatusMisdirectedRequest},
	} {
		response := sendRequest(testCase.host, testCase.path, testCase.cookie)
		if response.Code != testCase.expectedStatus {
			t.Errorf("%s: status = %d, expected %d", testCase.name, response.Code, testCase.expectedStatus)
		}
		if response.Code == http.StatusUnauthorized && !strings.Contains(response.Body.String(), "<title>Signed out") {
			t.Errorf("%s: body = %q, expected the page that explains how to sign in", testCase.name, response.Body)
		}
		if response.Code >= http.StatusBadRequest && strings.Contains(response.Body.String(), cookie.Path) {
			t.Errorf("%s: the refusal contains the path prefix", testCase.name)
		}
	}
}

func TestListenRequiresLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "localhost:0", "127.0.0.1"} {
		if _, err := Listen(address); !errors.Is(err, apierror.InvalidArgument) {
			t.Errorf("address %q: error = %v, expected INVALID_ARGUMENT", address, err)
		}
	}
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()
}

func TestGuardRefusesWhatAnotherOriginCauses(t *testing.T) {
	guard := NewGuard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), func(string) {})
	for _, testCase := range []struct {
		method, host, site, destination string
		expectedStatus                  int
	}{
		{http.MethodPost, "127.0.0.1:7000", "same-origin", "empty", http.StatusOK},
		{http.MethodGet, "127.0.0.1:7000", "cross-site", "document", http.StatusOK},
		{http.MethodGet, "127.0.0.1:7000", "same-site", "empty", http.StatusForbidden},
		{http.MethodGet, "127.0.0.1:7000", "same-site", "iframe", http.StatusForbidden},
		{http.MethodPost, "127.0.0.1:7000", "same-site", "document", http.StatusForbidden},
		{http.MethodPost, "127.0.0.1:7000", "cross-site", "empty", http.StatusForbidden},
		{http.MethodPost, "other.example:7000", "same-origin", "empty", http.StatusMisdirectedRequest},
	} {
		request, recorder := httptest.NewRequest(testCase.method, guard.pathPrefix+console.Path+"data/apply", nil), httptest.NewRecorder()
		request.Host = testCase.host
		request.Header.Set("Cookie", cookieName+"="+guard.sessionSecret)
		request.Header.Set("Sec-Fetch-Site", testCase.site)
		request.Header.Set("Sec-Fetch-Dest", testCase.destination)
		if guard.ServeHTTP(recorder, request); recorder.Code != testCase.expectedStatus {
			t.Errorf("%+v: status = %d", testCase, recorder.Code)
		}
	}
}
