package overview

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
)

func TestStatusWarnsBeforeACertificateExpires(t *testing.T) {
	for dayCount, expected := range map[int]string{31: "", 29: "the certificate of replica 2 of shard-0"} {
		now, replicas := time.Now(), make([]control.MemberStatus, 3) // the third is unreachable
		expiry := now.AddDate(0, 0, dayCount)
		replicas[0].ReplicaStatus = control.ReplicaStatus{Group: "shard-0", ID: 1, CertificateExpiry: now.AddDate(1, 0, 0)}
		replicas[1].ReplicaStatus = control.ReplicaStatus{Group: "shard-0", ID: 2, CertificateExpiry: expiry}
		report, err := NewReport(&control.Status{Groups: []control.GroupStatus{{Name: "shard-0", Replicas: replicas}}})
		if err != nil {
			t.Fatal(err)
		}
		if actual := strings.Join(report.Warnings, "\n"); !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
			t.Errorf("with %d days left, the warnings are %q, expected %q", dayCount, actual, expected)
		}
		if actual := ListOperatorCertificateWarnings(expiry, now); (len(actual) == 0) != (expected == "") {
			t.Errorf("with %d days left, the operator's warnings are %q", dayCount, actual)
		}
	}
}
