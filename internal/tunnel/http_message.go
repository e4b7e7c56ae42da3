package tunnel

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	maxHeaderSize = 64 << 10
	// maxResponseHeaderSize bounds each interim or final header of a server.
	maxResponseHeaderSize = 10 << 20

	version10 = "HTTP/1.0"
	version11 = "HTTP/1.1"
)

// hopByHopFields describe one connection. TE and Transfer-Encoding pass, because each body keeps its encoding.
var hopByHopFields = []string{"connection", "proxy-connection", "keep-alive", "proxy-authenticate", "proxy-authorization", "upgrade"}

// newSyntaxError has the status for a client's message. A server's gives 502.
func newSyntaxError(format string, arguments ...any) error {
	return statusError{fmt.Errorf(format, arguments...), http.StatusBadRequest}
}

type headerField struct{ name, value string }

// headerFields keeps the order and the spelling of a message's fields.
type headerFields []headerField

// listValues returns the comma-separated elements of the fields with name, in lowercase.
func (fields headerFields) listValues(name string) (values []string) {
	for _, field := range fields {
		if strings.EqualFold(field.name, name) {
			for value := range strings.SplitSeq(field.value, ",") {
				values = append(values, strings.ToLower(strings.Trim(value, " \t")))
			}
		}
	}
	return values
}

func (fields headerFields) hasValue(name, value string) bool {
	return slices.Contains(fields.listValues(name), value)
}

// omitNames takes lowercase names, and returns a copy.
func (fields headerFields) omitNames(names ...string) headerFields {
	omitted := make(map[string]bool, len(names))
	for _, name := range names {
		omitted[name] = true
	}
	return slices.DeleteFunc(slices.Clone(fields), func(field headerField) bool { return omitted[strings.ToLower(field.name)] })
}

// omitHopByHop keeps the fields that delimit the body even if Connection names them, because the recipient would take that body for messages.
func (fields headerFields) omitHopByHop() headerFields {
	named := slices.DeleteFunc(fields.listValues("Connection"), func(name string) bool { return name == "content-length" || name == "transfer-encoding" })
	return fields.omitNames(append(named, hopByHopFields...)...)
}

// appendConnection adds the Connection field, if a peer of that version needs one.
func (fields headerFields) appendConnection(version string, isPersistent bool) headerFields {
	switch {
	case !isPersistent:
		return append(fields, headerField{"Connection", "close"})
	case version == version10:
		return append(fields, headerField{"Connection", "keep-alive"})
	}
	return fields
}

// encode returns the fields and the empty line that ends them.
func (fields headerFields) encode() string {
	var encoded strings.Builder
	for _, field := range fields {
		encoded.WriteString(field.name + ": " + field.value + "\r\n")
	}
	return encoded.String() + "\r\n"
}

// lineReader reads lines of at most limit bytes in all.
type lineReader struct {
	source          *bufio.Reader
	limit, readSize int
}

// readLine returns a line with its terminator.
func (r *lineReader) readLine() (string, error) {
	var line []byte
	for {
		part, err := r.source.ReadSlice('\n')
		if r.readSize += len(part); r.readSize > r.limit {
			return "", statusError{fmt.Errorf("the header exceeds max_size=%d", r.limit), http.StatusRequestHeaderFieldsTooLarge}
		}
		if line = append(line, part...); !errors.Is(err, bufio.ErrBufferFull) {
			return string(line), err
		}
	}
}

// readText returns a line without its terminator. It refuses a bare CR, which a recipient might take for one.
func (r *lineReader) readText() (string, error) {
	line, err := r.readLine()
	line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
	if err == nil && strings.ContainsAny(line, "\r\x00") {
		err = newSyntaxError("a header line of size=%d has a CR or a NUL", len(line))
	}
	return line, err
}

// readFields reads up to and including the empty line. It joins folded lines.
func (r *lineReader) readFields(allowsSpaceInName bool) (fields headerFields, err error) {
	for {
		line, err := r.readText()
		if err != nil || line == "" {
			return fields, err
		}
		if isFolded := line[0] == ' ' || line[0] == '\t'; isFolded && len(fields) > 0 {
			last := &fields[len(fields)-1]
			if len(last.value) > maxHeaderSize {
				return nil, newSyntaxError("the folded field name=%.64q exceeds max_size=%d", last.name, maxHeaderSize)
			}
			last.value = strings.Trim(last.value+" "+strings.Trim(line, " \t"), " ")
			continue
		}
		name, value, hasColon := strings.Cut(line, ":")
		checkedName := name
		if allowsSpaceInName {
			name = strings.TrimRight(name, " ")
			checkedName = strings.ReplaceAll(name, " ", "")
		}
		if !hasColon || !httpguts.ValidHeaderFieldName(checkedName) {
			return nil, newSyntaxError("header field name=%.64q, expected a token and a colon", name)
		}
		fields = append(fields, headerField{name, strings.Trim(value, " \t")})
	}
}

// httpHeader is what requests and responses share.
type httpHeader struct {
	version  string
	fields   headerFields
	bodySize bodySize
}

// isPersistent reports whether the sender allows another exchange on its connection.
func (h *httpHeader) isPersistent() bool {
	options := append(h.fields.listValues("Connection"), h.fields.listValues("Proxy-Connection")...)
	return !slices.Contains(options, "close") && (h.version == version11 || slices.Contains(options, "keep-alive"))
}

// parseBodySize follows RFC 9112, section 6.3. It leaves at most one field that delimits the body, so that the recipient finds the same end.
func (h *httpHeader) parseBodySize(defaultSize bodySize) error {
	codings, lengths := h.fields.listValues("Transfer-Encoding"), h.fields.listValues("Content-Length")
	switch {
	case len(codings) > 0:
		h.fields, h.bodySize = h.fields.omitNames("content-length"), sizeUntilEOF
		if codings[len(codings)-1] == "chunked" {
			h.bodySize = sizeChunked
		}
	case len(lengths) > 0:
		size, err := strconv.ParseUint(lengths[0], 10, 63)
		if err != nil || slices.ContainsFunc(lengths, func(length string) bool { return length != lengths[0] }) {
			return newSyntaxError("Content-Length=%.64q, expected one decimal number", strings.Join(lengths, ", "))
		}
		if h.bodySize = bodySize(size); len(lengths) > 1 {
			h.fields = append(h.fields.omitNames("content-length"), headerField{"Content-Length", lengths[0]})
		}
	default:
		h.bodySize = defaultSize
	}
	return nil
}

type httpRequest struct {
	httpHeader
	method, target string
}

// readRequest returns a statusError for a malformed header, and otherwise the error of source.
func readRequest(source *bufio.Reader) (*httpRequest, error) {
	reader := lineReader{source: source, limit: maxHeaderSize}
	line, err := reader.readText()
	if err != nil {
		return nil, err
	}
	parts := strings.Split(line, " ")
	hasControl := strings.ContainsFunc(line, func(character rune) bool { return character < ' ' || character == 0x7f })
	if len(parts) != 3 || hasControl || !httpguts.ValidHeaderFieldName(parts[0]) {
		return nil, newSyntaxError("request line=%.256q, expected METHOD TARGET VERSION", line)
	}
	request := &httpRequest{method: parts[0], target: parts[1], httpHeader: httpHeader{version: parts[2]}}
	if request.version != version10 && request.version != version11 {
		return nil, statusError{fmt.Errorf("version=%.16q, expected %s or %s", request.version, version10, version11), http.StatusHTTPVersionNotSupported}
	}
	if request.fields, err = reader.readFields(false); err != nil {
		return nil, err
	}
	if codings := request.fields.listValues("Transfer-Encoding"); len(codings) > 0 {
		isChunkedOnce := slices.Index(codings, "chunked") == len(codings)-1
		if !isChunkedOnce || request.version == version10 {
			return nil, newSyntaxError("Transfer-Encoding=%.64q in version=%s, expected chunked as the last coding in %s", strings.Join(codings, ", "), request.version, version11)
		}
	}
	return request, request.parseBodySize(0)
}

func (r *httpRequest) expectsContinue() bool {
	return r.version == version11 && r.bodySize != 0 && r.fields.hasValue("Expect", "100-continue")
}

func (r *httpRequest) isUpgrade() bool {
	return r.fields.hasValue("Connection", "upgrade") && len(r.fields.listValues("Upgrade")) > 0
}

// isIdempotent follows RFC 9110, section 9.2.2.
func (r *httpRequest) isIdempotent() bool {
	return slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions, http.MethodTrace, http.MethodPut, http.MethodDelete}, r.method)
}

// encodeForServer returns the server that an absolute URL names, and the header for it. The path and the query keep their spelling.
func (r *httpRequest) encodeForServer() (hostPort, header string, err error) {
	scheme, authority, _ := strings.Cut(r.target, "://")
	var path string
	if end := strings.IndexAny(authority, "/?#"); end >= 0 {
		authority, path = authority[:end], authority[end:]
	}
	server, err := url.Parse("//" + authority)
	if err != nil || !strings.EqualFold(scheme, "http") || server.Host == "" {
		// A web page can make a browser send a path to this port, but no absolute URL.
		return "", "", newSyntaxError("target=%.256q, expected an absolute http:// URL or CONNECT: configure this address as the client's HTTP proxy", r.target)
	}
	if !strings.HasPrefix(path, "/") {
		path = "/" + path
	}
	host, err := httpguts.PunycodeHostPort(server.Host)
	if err != nil || !httpguts.ValidHostHeader(host) {
		return "", "", newSyntaxError("host=%.256q is not valid in a Host field", server.Host)
	}
	fields := r.fields.omitHopByHop().appendConnection(version11, r.isPersistent())
	if r.isUpgrade() {
		// Both ends negotiate the next protocol, with Connection and the fields that it names.
		fields = r.fields.omitNames("proxy-connection", "proxy-authorization")
	}
	header = fmt.Sprintf("%s %s %s\r\nHost: %s\r\n%s", r.method, path, version11, host, fields.omitNames("host").encode())
	return net.JoinHostPort(server.Hostname(), cmp.Or(server.Port(), "80")), header, nil
}

type httpResponse struct {
	httpHeader
	status int
	reason string
}

// readResponse reads an interim or a final header.
func readResponse(source *bufio.Reader, requestMethod string) (*httpResponse, error) {
	reader := lineReader{source: source, limit: maxResponseHeaderSize}
	line, err := reader.readText()
	if err != nil {
		return nil, err
	}
	version, rest, _ := strings.Cut(line, " ")
	code, reason, _ := strings.Cut(strings.TrimLeft(rest, " "), " ")
	status, err := strconv.Atoi(code)
	if err != nil || len(code) != 3 || status < http.StatusContinue || version != version10 && version != version11 {
		return nil, fmt.Errorf("status line=%.256q, expected VERSION STATUS REASON", line)
	}
	response := &httpResponse{status: status, reason: reason, httpHeader: httpHeader{version: version}}
	if response.fields, err = reader.readFields(true); err != nil {
		return nil, err
	}
	if requestMethod == http.MethodHead || status < http.StatusOK || status == http.StatusNoContent || status == http.StatusNotModified {
		return response, nil
	}
	return response, response.parseBodySize(sizeUntilEOF)
}

func (r *httpResponse) encode(fields headerFields) string {
	return fmt.Sprintf("%s %d %s\r\n%s", version11, r.status, r.reason, fields.encode())
}

// peekBuffered returns the data that source yields without a read.
func peekBuffered(source *bufio.Reader) []byte {
	data, _ := source.Peek(source.Buffered())
	return data
}

func hasBufferedLine(source *bufio.Reader) bool {
	return bytes.IndexByte(peekBuffered(source), '\n') >= 0
}

// awaitMessage blocks until source has the first byte of a message, or has ended. It consumes the line ends that precede it.
func awaitMessage(source *bufio.Reader) error {
	for {
		data, err := source.Peek(1)
		if err != nil || data[0] != '\r' && data[0] != '\n' {
			return err
		}
		_, _ = source.Discard(1)
	}
}
