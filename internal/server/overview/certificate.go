package overview

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol/control"
)

// certificateWarningPeriod equals that of the alert CertificateExpiring.
const certificateWarningPeriod = 30 * 24 * time.Hour

// listReplicaCertificateWarnings names the replica whose certificate expires first, among those that answer.
func listReplicaCertificateWarnings(status *control.Status, now time.Time) []string {
	var first control.MemberStatus
	for _, member := range ListReplicas(status) {
		if expiry := member.CertificateExpiry; !expiry.IsZero() && (first.CertificateExpiry.IsZero() || expiry.Before(first.CertificateExpiry)) {
			first = member
		}
	}
	if first.CertificateExpiry.IsZero() {
		return nil
	}
	return listCertificateWarnings(fmt.Sprintf("replica %d of %s", first.ID, first.Group), first.CertificateExpiry, now,
		"`blindcohort authority renew cluster/*/*/server.pem cluster/operator.pem`, copy the files out, and restart one machine at a time")
}

// ListOperatorCertificateWarnings takes the expiry of the caller's own certificate, which no status has.
func ListOperatorCertificateWarnings(expiry, now time.Time) []string {
	return listCertificateWarnings("this operator", expiry, now, "`blindcohort authority renew CERTIFICATE_FILE`, and copy the file here")
}

func listCertificateWarnings(holder string, expiry, now time.Time, remedy string) []string {
	if expiry.Sub(now) >= certificateWarningPeriod {
		return nil
	}
	return []string{fmt.Sprintf("the certificate of %s is valid only until %s: at the authority, run %s", holder, expiry.UTC().Format(time.RFC3339), remedy)}
}
