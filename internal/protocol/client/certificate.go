package client

import "time"

// hasValidCertificate reports whether the server's certificate has neither expired nor been revoked since the handshake.
func (c *connection) hasValidCertificate() bool {
	config, state, getTime := c.client.options.TLS, c.tls.ConnectionState(), time.Now
	if config.Time != nil {
		getTime = config.Time
	}
	return !getTime().After(state.PeerCertificates[0].NotAfter) && (config.VerifyConnection == nil || config.VerifyConnection(state) == nil)
}
