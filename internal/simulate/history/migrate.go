package history

import (
	"net/http"
	"strings"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

const routeCiphertextVersion1 protocol.Route = "PUT /rounds/{round}/ciphertexts/{meter}/{hash}/{offset}"

// migrate rewrites a record of the given history_version with today's routes and upload status. Paths keep
// their wire version.
func (r *Record) migrate(version int) error {
	switch {
	case r.Run != nil:
		r.Run.WireVersion = version
	case r.Resource != nil:
		r.Resource.Route = migrateRoute(r.Resource.Route)
	case r.Exchange != nil:
		if r.Exchange.Route = migrateRoute(r.Exchange.Route); version == 1 {
			return r.Exchange.migrateVersion1()
		}
	}
	return nil
}

// migrateRoute removes the wire version, which a route included before history_version 3.
func migrateRoute(route protocol.Route) protocol.Route {
	method, pattern, _ := strings.Cut(string(route), " ")
	if version, rest := protocol.CutVersion(pattern); version != 0 {
		return protocol.Route(method + " " + rest)
	}
	return route
}

func (e *Exchange) migrateVersion1() error {
	if e.Route == routeCiphertextVersion1 {
		// The upload had no proof, so its attempt gets a seed of zeros.
		offsetStart := strings.LastIndexByte(e.Path, '/') + 1
		e.Route, e.Path = protocol.RouteCiphertext, e.Path[:offsetStart]+strings.Repeat("00", len(wire.Digest{}))+"/"+e.Path[offsetStart:]
	}
	if e.Route != protocol.RouteRecord && e.Route != protocol.RouteCiphertext || e.Status != http.StatusOK || e.Error != "" {
		return nil
	}
	// The status also had the offset of the transfer, which the path of the next request repeats.
	var status protocol.UploadStatus
	err := wire.Unmarshal(e.Response.Data, wire.Func(func(c *wire.Codec) {
		wire.Optional(c, &status.Receipt)
		c.Int(new(int))
	}))
	encoded := wire.Marshal(&status)
	e.Response = NewBody(len(encoded), encoded)
	return err
}
