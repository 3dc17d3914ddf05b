package httpapi

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

const (
	// meterConnectionCount is the most connections that one meter opens to a server.
	meterConnectionCount = 3
	// sourcePrefixLength is the length of the IPv6 prefix that one subscriber controls.
	sourcePrefixLength = 64
)

// LimitListener wraps listener so that it observes the connection limit. At the limit, a new connection
// replaces the oldest one of the source address that has the most, if that source has clearly more than
// the new connection's; otherwise it is closed. A few hosts therefore cannot lock the others out,
// whether their connections are idle, slow or busy.
func (a *Admission) LimitListener(listener net.Listener) net.Listener {
	return &limitedListener{Listener: listener, admission: a, sources: map[netip.Addr]*list.List{}}
}

type limitedListener struct {
	net.Listener
	admission *Admission

	mutex   sync.Mutex
	sources map[netip.Addr]*list.List // of *countedConn, oldest first; never empty
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		source := getSource(conn.RemoteAddr())
		if l.admission.connectionCount.Load() >= l.admission.maxConnectionCount {
			evicted := l.selectEviction(source)
			if evicted == nil {
				_ = conn.Close()
				continue
			}
			_ = evicted.Close()
		}
		return l.addConnection(conn, source), nil
	}
}

// getSource returns the IPv4 address or the IPv6 prefix of a client.
func getSource(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address.String()) // other address families share the zero source
	source := parsed.Addr().Unmap()
	if prefix, err := source.Prefix(sourcePrefixLength); err == nil {
		return prefix.Addr()
	}
	return source
}

// selectEviction returns the connection that a new one from source may replace, or nil.
func (l *limitedListener) selectEviction(source netip.Addr) (evicted *countedConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maxCount := meterConnectionCount
	if own := l.sources[source]; own != nil {
		maxCount += own.Len()
	}
	for _, connections := range l.sources {
		if connections.Len() > maxCount {
			maxCount = connections.Len()
			evicted, _ = connections.Front().Value.(*countedConn)
		}
	}
	return evicted
}

func (l *limitedListener) addConnection(conn net.Conn, source netip.Addr) net.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connections := l.sources[source]
	if connections == nil {
		connections = list.New()
		l.sources[source] = connections
	}
	counted := &countedConn{Conn: conn}
	element := connections.PushBack(counted)
	l.admission.connectionCount.Add(1)
	counted.release = sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.admission.connectionCount.Add(-1)
		if connections.Remove(element); connections.Len() == 0 {
			delete(l.sources, source)
		}
	})
	return counted
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}
