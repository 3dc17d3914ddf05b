package httpapi

// stackReserveSize makes the runtime round a goroutine's stack up to the size that a handshake or a handler needs.
const stackReserveSize = 10 << 10

// growStack makes the stack grow while it has few frames. The runtime adjusts every frame when it moves a stack, and would
// otherwise do that twice, about 30 frames deep, whenever a connection starts or resumes.
//
//go:noinline
func growStack() {
	var reserve [stackReserveSize]byte
	useStack(reserve[:])
}

//go:noinline
func useStack([]byte) {}
