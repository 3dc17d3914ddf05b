package identity

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"time"
)

// Role is what a certificate entitles its holder to do.
type Role uint8

// The extended key usage of a certificate determines its role.
const (
	RoleNone     Role = iota // no verified certificate
	RoleServer               // server and client authentication
	RoleOperator             // client authentication only
)

// String returns "none", "server" or "operator".
func (r Role) String() string { return [...]string{"none", "server", "operator"}[r] }

// GetPeerRole returns the role of a connection's peer. The state may be nil.
func GetPeerRole(state *tls.ConnectionState) Role {
	if state == nil || len(state.VerifiedChains) == 0 {
		return RoleNone
	}
	return GetCertificateRole(state.VerifiedChains[0][0])
}

// GetCertificateRole returns the role that a certificate states. It does not verify the certificate.
func GetCertificateRole(certificate *x509.Certificate) Role {
	if slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth) {
		return RoleServer
	}
	return RoleOperator
}

// Node is a server's or an operator's certificate and private key.
type Node struct {
	trust         *Trust
	certificate   tls.Certificate
	receiptSigner *Signer
	// issuanceKeyring is the keyring under which the file was issued, if the file has it. The node applies its revocations to its peers.
	// The trust does not adopt it, because it may never be published.
	issuanceKeyring *Keyring
}

// LoadNode reads a node's PEM file; see [ParseNode].
func LoadNode(path string, trust *Trust) (*Node, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate file: %w", err)
	}
	node, err := ParseNode(data, trust)
	if err != nil {
		return nil, fmt.Errorf("certificate file %s: %w", path, err)
	}
	return node, nil
}

// ParseNode decodes the PEM blocks of a certificate, its private key and, for a server, the receipt
// key and an optional keyring. The certificate must be issued by trust's authority, be valid now and not be revoked.
func ParseNode(data []byte, trust *Trust) (*Node, error) {
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("parse certificate and private key: %w", err)
	}
	node := &Node{trust: trust, certificate: certificate}
	options := x509.VerifyOptions{Roots: trust.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := certificate.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify certificate %q against authority %v: %w", node.GetName(), trust.key, err)
	}
	if err := node.CheckRevocation(); err != nil {
		return nil, err
	}
	if node.issuanceKeyring, err = parseKeyring(data, trust.key); err != nil {
		return nil, err
	}
	if node.GetRole() == RoleServer {
		seed, _ := FindPEMBlock(data, ReceiptKeyBlockType)
		if len(seed) != ed25519.SeedSize {
			return nil, fmt.Errorf("server %q has no PEM block %s of %d bytes", node.GetName(), ReceiptKeyBlockType, ed25519.SeedSize)
		}
		node.receiptSigner = NewSigner([32]byte(seed))
	}
	return node, nil
}

// CheckRevocation returns an error if the newest keyring of the node's trust revokes its certificate.
func (n *Node) CheckRevocation() error {
	if err := n.trust.GetKeyring().checkRevocation(n.certificate.Leaf); err != nil {
		return fmt.Errorf("%w; replace the file with `blindcohort authority renew`", err)
	}
	return nil
}

// GetName returns the name that the certificate was issued to.
func (n *Node) GetName() string { return n.certificate.Leaf.Subject.CommonName }

// GetRole returns [RoleServer] or [RoleOperator].
func (n *Node) GetRole() Role { return GetCertificateRole(n.certificate.Leaf) }

// GetExpiry returns the end of the certificate's validity.
func (n *Node) GetExpiry() time.Time { return n.certificate.Leaf.NotAfter }

// GetReceiptSigner returns the key with which all servers of a deployment sign receipts. It is nil for
// an operator.
func (n *Node) GetReceiptSigner() *Signer { return n.receiptSigner }

// NewPublicTLS returns a new configuration for the listener that meters connect to. It issues session tickets,
// under keys that exist only in the process's memory.
func (n *Node) NewPublicTLS() *tls.Config {
	config := n.newServerTLS()
	config.SessionTicketsDisabled, config.CurvePreferences = false, []tls.CurveID{tls.X25519, tls.CurveP256}
	return config
}

func (n *Node) newServerTLS() *tls.Config {
	config := newTLSConfig()
	config.Certificates = []tls.Certificate{n.certificate}
	return config
}

// NewPeerServerTLS returns a new configuration for a listener that requires a client certificate of
// the authority. It admits servers and operators: authorize each request with [GetPeerRole].
func (n *Node) NewPeerServerTLS() *tls.Config {
	config := n.newServerTLS()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = n.trust.roots
	config.VerifyConnection = n.checkPeerRevocation
	return config
}

// NewPeerClientTLS returns a new configuration for connecting to a server with the node's certificate.
func (n *Node) NewPeerClientTLS() *tls.Config {
	config := n.trust.NewClientTLS()
	config.Certificates, config.VerifyConnection = []tls.Certificate{n.certificate}, n.checkPeerRevocation
	return config
}

func (n *Node) checkPeerRevocation(state tls.ConnectionState) error {
	return cmp.Or(n.trust.checkPeerRevocation(state), n.issuanceKeyring.checkRevocation(state.PeerCertificates[0]))
}
