package history

import (
	"net/http"
	"strings"

	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

const routeCiphertextVersion1 protocol.Route = "PUT /v1/rounds/{round}/ciphertexts/{meter}/{hash}/{offset}"

// migrateVersion1 rewrites a record of history_version 1 with today's routes and upload status.
func (r *Record) migrateVersion1() error {
	switch {
	case r.Run != nil:
		r.Run.IsWireVersion1 = true
	case r.Resource != nil:
		r.Resource.Route = migratePrefix(r.Resource.Route)
	case r.Exchange != nil:
		return r.Exchange.migrateVersion1()
	}
	return nil
}

func migratePrefix[T ~string](path T) T { return T(strings.Replace(string(path), "/v1/", "/v2/", 1)) }

func (e *Exchange) migrateVersion1() error {
	if e.Route == routeCiphertextVersion1 {
		// The upload had no proof, so its attempt gets a seed of zeros.
		offsetStart := strings.LastIndexByte(e.Path, '/') + 1
		e.Route, e.Path = protocol.RouteCiphertext, e.Path[:offsetStart]+strings.Repeat("00", len(wire.Digest{}))+"/"+e.Path[offsetStart:]
	}
	e.Route, e.Path = migratePrefix(e.Route), migratePrefix(e.Path)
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
