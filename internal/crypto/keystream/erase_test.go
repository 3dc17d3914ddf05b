package keystream

import (
	"reflect"
	"testing"
)

// isStateZero follows pointers, so it finds a key schedule wherever a cipher keeps it.
func isStateZero(state reflect.Value) bool {
	switch state.Kind() {
	case reflect.Pointer, reflect.Interface:
		return state.IsNil() || isStateZero(state.Elem())
	case reflect.Struct:
		for _, field := range state.Fields() {
			if !isStateZero(field) {
				return false
			}
		}
		return true
	default:
		return state.IsZero()
	}
}

func TestEraseClearsTheKeySchedules(t *testing.T) { runWithEachImplementation(t, checkErasure) }

func checkErasure(t *testing.T) {
	stream := NewRandom()
	stream.Next(100)
	states := map[string]any{"stream": stream}
	if !stream.isVectorized {
		states["block"], states["counterMode"] = stream.block, stream.counterMode
	}
	for _, isErased := range []bool{false, true} {
		for name, state := range states {
			if isZero := isStateZero(reflect.ValueOf(state)); isZero != isErased {
				t.Errorf("%s: isZero is %t, expected %t", name, isZero, isErased)
			}
		}
		stream.Erase()
	}
}
