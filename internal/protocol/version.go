package protocol

import (
	"net/http"
	"strconv"
	"strings"
)

// WireVersion versions every route and message of meters, operators and servers. Programs of different versions
// refuse each other. The replicas of a group compare a version of their own, which also covers the commands in their logs.
const WireVersion = 5

// pathPrefix starts the path of every request.
var pathPrefix = "/v" + strconv.Itoa(WireVersion)

// CutVersion splits a path such as "/v5/backup" into its wire version and the rest, "/backup". A path
// without a version is returned whole, with version 0.
func CutVersion(path string) (version int, rest string) {
	afterPrefix, hasPrefix := strings.CutPrefix(path, "/v")
	digits, rest, hasRest := strings.Cut(afterPrefix, "/")
	parsed, err := strconv.ParseUint(digits, 10, 8)
	if !hasPrefix || !hasRest || err != nil {
		return 0, path
	}
	return int(parsed), "/" + rest
}

// RefusePath returns a server's answer to a path that matches no route. An older client gets a code that
// it neither retries nor takes for the end of a phase, so that it reports the text and keeps its state.
func RefusePath(path string) error {
	const mismatch = "this server speaks wire version %d, and the request has version %d: upgrade blindcohort on %s"
	switch version, _ := CutVersion(path); {
	case version == 0 || version == WireVersion:
		return Errorf(NotFound, "this server has no such route")
	case version < WireVersion:
		return Errorf(Malformed, mismatch, WireVersion, version, "this device; its keys and stored state stay valid")
	default:
		return Errorf(Unavailable, mismatch, WireVersion, version, "the server")
	}
}

// ParseRefusal returns the code and the text of a response whose status is not a success. Servers before
// wire version 3 answer a later version with the default 404 of [http.ServeMux], which says nothing about
// the request's subject, so it becomes [Unavailable].
func ParseRefusal(status int, body []byte) (code Code, text string) {
	if text = strings.TrimSpace(string(body)); status == http.StatusNotFound && text == "404 page not found" {
		return Unavailable, "the server does not speak wire version " + strconv.Itoa(WireVersion) + ": upgrade blindcohort on the server"
	}
	return Code(status), text
}
