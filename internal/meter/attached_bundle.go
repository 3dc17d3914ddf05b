package meter

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

const maxAnnouncementSize = 64 << 10

// bundleAttachment is the state with which the polls of [Meter.synchronizeView] receive the bundle.
type bundleAttachment struct {
	isRequested bool
	// isSuspended is set after a failed update of the view. The meter may refuse the next version too, and then saves its download.
	isSuspended bool
	encoded     []byte // came with the last announcement, or is nil; it is not verified
}

// offerStoredBundle asks for the bundle in the response to request. Another group than the meter's own would count it as due for a check-in.
func (m *Meter) offerStoredBundle(request *client.Request) {
	view := &m.view
	if !view.attachment.isRequested || view.attachment.isSuspended || view.task == nil || view.directoryErr != nil ||
		!slices.Equal(m.shard.GetAddresses(), m.listRequestAddresses()) {
		return
	}
	request.StoredBundle = &protocol.StoredBundle{Version: max(view.version, protocol.NewRoundID(view.task.Policy.Sequence, 0))}
	if request.MaxResponseSize = maxBundleSize; view.bundle != nil {
		request.StoredBundle.ContentTag = view.bundle.contentTag
	}
}

// decodeAnnouncement decodes the response to a poll, and returns its bundle, if it has one.
func decodeAnnouncement(response client.Response, announcement *protocol.Announcement) (bundle []byte, err error) {
	encoded := response.Body
	if response.Announcement != nil {
		encoded, bundle = response.Announcement, response.Body
	}
	if len(encoded) > maxAnnouncementSize {
		return nil, fmt.Errorf("the announcement has %d bytes, expected at most %d", len(encoded), maxAnnouncementSize)
	}
	return bundle, wire.Unmarshal(encoded, announcement)
}
