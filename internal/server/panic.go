package server

import (
	"fmt"
	"net/http"
	"runtime/debug"
)

// exitOnPanic ends the process if the goroutine that has deferred it panics. [http.Server] would recover, and the replica
// would go on serving with the locks and the partial changes of the failed request.
func exitOnPanic() {
	if cause := recover(); cause != nil {
		text := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(text) }()
		select {}
	}
}

// wrapWithExitOnPanic returns a handler whose panic ends the process.
func wrapWithExitOnPanic(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer exitOnPanic()
		handler.ServeHTTP(writer, request)
	})
}
