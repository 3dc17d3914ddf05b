package protocol

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Code classifies a refused request. Its value is the HTTP status of the response.
type Code int

// The reasons for which a server refuses a request. Only Overloaded and Unavailable are retried.
const (
	Malformed     Code = http.StatusBadRequest            // the request cannot be decoded or is out of range
	Unauthorized  Code = http.StatusForbidden             // a signature, credential or sortition proof is invalid
	NotFound      Code = http.StatusNotFound              // the subject is unknown or no longer retained
	Conflict      Code = http.StatusConflict              // the sender already sent something different
	Closed        Code = http.StatusGone                  // the phase has ended without this request
	NoAttempt     Code = http.StatusPreconditionFailed    // the proof attempt has ended, or cannot start
	TooLarge      Code = http.StatusRequestEntityTooLarge // the body exceeds its limit
	Misdirected   Code = http.StatusMisdirectedRequest    // the subject belongs to another shard
	InvalidUpload Code = http.StatusUnprocessableEntity   // the signed ciphertext is malformed or fails its proof
	LimitReached  Code = http.StatusLocked                // the meter has used the task's max_participations
	Overloaded    Code = http.StatusTooManyRequests       // retry after the Retry-After header
	Unavailable   Code = http.StatusServiceUnavailable    // retry on another replica
)

// Error is a refusal by a server.
type Error struct {
	Code    Code
	Message string
	// ReturnDelay is positive in the result of [NewDeferral].
	ReturnDelay time.Duration
	// NextAddress, unless empty, is sent as [NextReplicaHeader].
	NextAddress string
}

// Errorf returns an [Error] with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// GetCode returns the code of the [Error] in err's chain, or 0 if there is none.
func GetCode(err error) Code {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Code
	}
	return 0
}

// IsFinal reports whether err is a refusal that repeating the request cannot change.
func IsFinal(err error) bool {
	code := GetCode(err)
	return code != 0 && code != Overloaded && code < http.StatusInternalServerError
}
