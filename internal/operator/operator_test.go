package operator

import "testing"

func TestConnectRefusesATrustFileWithAPrivateKey(t *testing.T) {
	session, _ := newUnreachableSession(t)
	settings := session.settings
	settings.TrustPath = "authority/authority.pem"
	_, err := Connect(settings)
	expectRefusal(t, err, "holds a private key")
}
