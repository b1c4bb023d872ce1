package catalog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	prefixInvitation    = 'i' // invitation ID -> wire.InvitationRecord
	prefixInvitationUse = 'j' // invitation ID, peer ID -> empty
)

func (t *rootTransaction) recordInvitations(request *wire.RecordInvitationsRequest) {
	for _, invitation := range request.Invitations {
		if key := makeKey(prefixInvitation, invitation.Id); !t.read(key, &wire.InvitationRecord{}) {
			t.write(key, invitation)
		}
	}
}

func (t *rootTransaction) useInvitation(request *wire.UseInvitationRequest) Result {
	invitationKey, useKey := makeKey(prefixInvitation, request.InvitationId), makeKey(prefixInvitationUse, request.InvitationId, request.PeerId)
	invitation := &wire.InvitationRecord{}
	switch {
	case t.read(useKey, &wire.Empty{}):
		return Result{}
	case !t.read(invitationKey, invitation):
		return reject(link.CodeDenied, "invitation %016x is not on record", request.InvitationId)
	case invitation.UseCount >= invitation.MaxUses:
		return reject(link.CodeDenied, "invitation %016x is used up; its limit of computers is %d", request.InvitationId, invitation.MaxUses)
	}
	invitation.UseCount++
	t.write(invitationKey, invitation)
	t.write(useKey, &wire.Empty{})
	return Result{Changed: true}
}

// ReadInvitationPage returns up to maxCount invitations with IDs above afterID.
func ReadInvitationPage(reader pebble.Reader, afterID uint64, maxCount int) (*wire.ListInvitationsResponse, error) {
	peerCounts := map[uint32]uint32{}
	if err := ScanPeers(reader, func(_ uint64, spec *wire.PeerSpec) { peerCounts[spec.InvitationTag]++ }); err != nil {
		return nil, err
	}
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: append(makeKey(prefixInvitation, afterID), 0), UpperBound: makeKey(prefixInvitation + 1)})
	if err != nil {
		return nil, err
	}
	page := &wire.ListInvitationsResponse{}
	for page.HasMore = iterator.First(); page.HasMore && len(page.Invitations) < maxCount && err == nil; page.HasMore = iterator.Next() {
		invitation := &wire.InvitationRecord{}
		if err = proto.Unmarshal(iterator.Value(), invitation); invitation.MaxUses == 0 {
			invitation.UseCount = peerCounts[uint32(invitation.Id)]
		}
		page.Invitations = append(page.Invitations, invitation)
	}
	return page, errors.Join(err, iterator.Close())
}
