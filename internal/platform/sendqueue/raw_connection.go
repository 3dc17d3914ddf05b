package sendqueue

import (
	"errors"
	"syscall"
)

// GetRawConnection lets a wrapper of socket implement [syscall.Conn], without which every measurement of this package is zero.
func GetRawConnection(socket any) (syscall.RawConn, error) {
	if conn, ok := socket.(syscall.Conn); ok {
		return conn.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
