package login

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/oauth2"
)

// The methods by which a client presents its secret. An OpenID provider that lists none takes secretInHeader.
const (
	secretInHeader = "client_secret_basic"
	secretInBody   = "client_secret_post"
)

// exchange carries the requests of one login or refresh, which are serial. It authenticates the client in each.
type exchange struct {
	tokens *Tokens
	// providerTime is the Date of the last response, or the zero Time.
	providerTime time.Time
}

// attach returns a context under which package oauth2 sends its requests through e.
func (e *exchange) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, oauth2.HTTPClient, &http.Client{Transport: e, Timeout: requestTimeout})
}

// RoundTrip tries the other method if the provider refuses the client, because its metadata
// lists the methods of all clients, and each may be registered with only one.
func (e *exchange) RoundTrip(request *http.Request) (response *http.Response, err error) {
	defer func() {
		if err == nil {
			e.providerTime, _ = http.ParseTime(response.Header.Get("Date"))
		}
	}()
	if e.tokens.ClientSecret == "" || request.Body == nil || hasLeftFirstHost(request) {
		return secureTransport{}.RoundTrip(request)
	}
	defer request.Body.Close()
	form, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	first, isRefused, err := e.sendForm(request, string(form), e.tokens.SendsSecretInHeader)
	if err != nil || !isRefused {
		return first, err
	}
	second, isRefused, err := e.sendForm(request, string(form), !e.tokens.SendsSecretInHeader)
	if err == nil && isRefused {
		return first, nil
	}
	if err == nil && second.StatusCode < http.StatusInternalServerError {
		e.tokens.SendsSecretInHeader = !e.tokens.SendsSecretInHeader
	}
	return second, err
}

// hasLeftFirstHost reports whether a redirect has led request to another host.
func hasLeftFirstHost(request *http.Request) bool {
	first := request
	for first.Response != nil {
		first = first.Response.Request
	}
	return first.URL.Host != request.URL.Host
}

// sendForm returns a response whose body is in memory. isRefused says that it may reject the client's authentication.
func (e *exchange) sendForm(request *http.Request, form string, usesHeader bool) (_ *http.Response, isRefused bool, _ error) {
	request = request.Clone(request.Context())
	if usesHeader {
		request.SetBasicAuth(url.QueryEscape(e.tokens.ClientID), url.QueryEscape(e.tokens.ClientSecret))
	} else {
		form += "&client_secret=" + url.QueryEscape(e.tokens.ClientSecret)
	}
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(form)), nil }
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader(form)), int64(len(form))
	response, err := secureTransport{}.RoundTrip(request)
	if err != nil {
		return nil, false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentSize))
	if err != nil {
		return nil, false, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	var refusal struct {
		Code string `json:"error"`
	}
	_ = json.Unmarshal(body, &refusal) // Another body has no code.
	isRefused = slices.Contains([]string{"invalid_client", "unauthorized_client", "invalid_request"}, refusal.Code) ||
		refusal.Code == "" && response.StatusCode == http.StatusUnauthorized
	return response, isRefused, nil
}
