package httpapi

import (
	"context"
	"encoding/base64"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// getStoredBundle returns the value of [protocol.StoredBundleHeader].
func (c *Call) getStoredBundle() (stored protocol.StoredBundle, isValid bool) {
	return protocol.ParseStoredBundle(c.request.Header.Get(protocol.StoredBundleHeader))
}

// needsBundle reports whether the answer to a poll should have the bundle. It has none after a long hold, because only the
// meter's next request shows that the answer has arrived; see [DirectivePublisher.holdDuringPause].
func (c *Call) needsBundle(current *publication) bool {
	if conn := getMeterConn(c.request); conn != nil && conn.onNextRequest != nil {
		return false
	}
	stored, isValid := c.getStoredBundle()
	return isValid && stored.IsOutdatedBy(protocol.StoredBundle{Version: current.directive.Announcement.Round, ContentTag: current.bundleTag})
}

// attachBundle answers a poll like a request for the bundle, which the meter can resume, with the announcement in a header.
func (b *DirectivePublisher) attachBundle(ctx context.Context, call *Call, current *publication) error {
	return b.serveResource(ctx, call, current, func(p *publication) Resource {
		call.writer.Header().Set(protocol.AnnouncementHeader, base64.StdEncoding.EncodeToString(wire.Marshal(p.getAnnouncement())))
		return p.selectBundle(call, true)
	})
}
