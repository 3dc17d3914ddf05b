package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"blindcohort/internal/protocol/wire"
)

// A meter that needs the announced bundle gets it in the response to its poll, which saves a request and three packets.
const (
	// StoredBundleHeader is the header of such a poll. Its value is [StoredBundle.String].
	StoredBundleHeader = "Stored-Bundle"
	// AnnouncementHeader holds the announcement, in standard base64, if the response's body is the bundle.
	AnnouncementHeader = "Announcement"
)

// StoredBundle describes a meter's newest bundle. Without one of its task, Version is number 0 of that task, and ContentTag is zero.
type StoredBundle struct {
	Version    RoundID
	ContentTag uint64 // see [ComputeContentTag]
}

// ComputeContentTag identifies an encoded bundle without its version. A collision costs one request, because meters check the digest.
func ComputeContentTag(encoded []byte) uint64 {
	content, _ := wire.UnmarshalPrefix(encoded, new(RoundID)) // a truncated bundle has no content
	digest := sha256.Sum256(content)
	return binary.BigEndian.Uint64(digest[:])
}

// IsOutdatedBy reports whether the meter would download the published bundle. It may refuse that of another task.
func (s StoredBundle) IsOutdatedBy(published StoredBundle) bool {
	return published.Version > s.Version && published.Version.GetSequence() == s.Version.GetSequence() && published.ContentTag != s.ContentTag
}

// String returns the version in decimal, a hyphen, and the tag in hexadecimal.
func (s StoredBundle) String() string { return fmt.Sprintf("%d-%x", uint64(s.Version), s.ContentTag) }

// ParseStoredBundle is the inverse of [StoredBundle.String].
func ParseStoredBundle(text string) (stored StoredBundle, isValid bool) {
	versionText, tagText, _ := strings.Cut(text, "-")
	version, versionErr := strconv.ParseUint(versionText, 10, 64)
	tag, tagErr := strconv.ParseUint(tagText, 16, 64)
	return StoredBundle{RoundID(version), tag}, versionErr == nil && tagErr == nil
}
