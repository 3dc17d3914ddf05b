package coordinator

import (
	"context"
	"runtime"
	"testing"
	"weak"
)

func TestEndedRequestDoesNotKeepItsConnection(t *testing.T) {
	type connectionKey struct{}
	var table requestTable
	connection := new([1 << 10]byte)
	reference := weak.Make(connection)
	requireNoError(table.runExclusively(context.WithValue(t.Context(), connectionKey{}, connection), requestKey{}, nil, func(context.Context) error { return nil }))
	if runtime.GC(); reference.Value() != nil {
		t.Error("the table still refers to the context of a request that has ended")
	}
	runtime.KeepAlive(&table)
}
