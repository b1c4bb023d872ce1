// Package invitations issues invitations, and keeps their records in the root group. Operator commands and gateways use it.
package invitations

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// DefaultLifetime is that of an invitation for which none is given.
	DefaultLifetime = 30 * 24 * time.Hour
	// MaxCount keeps the records of one call, which are committed together, under about a megabyte.
	MaxCount     = 5000
	maxUsesLimit = 1_000_000
)

// Options describe new invitations.
type Options struct {
	GatewayAddresses []string
	// PeerName makes the invitation personal.
	PeerName string
	// Label and CreatedBy appear only in List.
	Label, CreatedBy string
	// Lifetime and MaxUses are unlimited if 0.
	Lifetime time.Duration
	MaxUses  int
	Count    int
}

// Validate returns an error with link.CodeInvalid if an option is out of range.
func (o *Options) Validate() error {
	switch {
	case o.Lifetime < 0:
		return link.Errorf(link.CodeInvalid, "lifetime is %v; expected at least 0", o.Lifetime)
	case o.MaxUses < 0 || o.MaxUses > maxUsesLimit:
		return link.Errorf(link.CodeInvalid, "max-uses is %d; expected 1 to %d, or 0 for no limit", o.MaxUses, maxUsesLimit)
	case o.Count < 1 || o.Count > MaxCount:
		return link.Errorf(link.CodeInvalid, "count is %d; expected 1 to %d", o.Count, MaxCount)
	case o.PeerName != "" && max(o.Count, o.MaxUses) > 1:
		return link.Errorf(link.CodeInvalid, "count is %d and max-uses is %d, but name %q stands for one peer; use a label instead", o.Count, o.MaxUses, o.PeerName)
	}
	return cmp.Or(wire.ValidateLabel("name", o.PeerName), wire.ValidateLabel("label", o.Label))
}

// Issued is a new invitation.
type Issued = client.Invitation

// Create issues invitations and records them through the root group's leader. Unlimited invitations work without a
// record, so they are returned together with the error of a failed one.
func Create(ctx context.Context, authority *identity.Authority, root link.Caller, options Options) ([]Issued, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	issued, request, now := make([]Issued, options.Count), &wire.RecordInvitationsRequest{}, time.Now()
	for index := range issued {
		text, id := authority.NewInvitation(identity.InvitationOptions{
			GatewayAddresses: options.GatewayAddresses, PeerName: options.PeerName, Lifetime: options.Lifetime, IsLimited: options.MaxUses > 0,
		})
		record := &wire.InvitationRecord{
			Id: id, MaxUses: uint32(options.MaxUses), CreatedMs: now.UnixMilli(), PeerName: options.PeerName, Label: options.Label, CreatedBy: options.CreatedBy,
		}
		if options.Lifetime > 0 {
			record.ExpiresMs = now.Add(options.Lifetime).UnixMilli()
		}
		issued[index], request.Invitations = Issued{Text: text, ID: fmt.Sprintf("%016x", id)}, append(request.Invitations, record)
	}
	if _, err := wire.RecordInvitations.Call(ctx, root, request); err != nil {
		if options.MaxUses > 0 {
			issued = nil
		}
		return issued, fmt.Errorf("record the invitations: %w", err)
	}
	return issued, nil
}

// Use counts a peer against a limited invitation. The error has link.CodeDenied only if the root group refused that.
func Use(ctx context.Context, root link.Caller, invitationID, peerID uint64) error {
	_, err := wire.UseInvitation.Call(ctx, root, &wire.UseInvitationRequest{InvitationId: invitationID, PeerId: peerID})
	if err != nil && link.GetCode(err) != link.CodeDenied {
		return link.Errorf(link.CodeUnavailable, "the catalog did not count the use of invitation %016x: %v", invitationID, err)
	}
	return err
}

// Summary describes an invitation on record.
type Summary = client.InvitationSummary

// List returns the invitations on record, the oldest first.
func List(ctx context.Context, root link.Caller) ([]Summary, error) {
	directory, err := wire.ReadDirectory.Call(ctx, root, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	revokedIDs := slices.Sorted(slices.Values(slices.Concat(directory.ClosedInvitationIds, directory.RevokedInvitationIds)))
	summaries, request, now := []Summary{}, &wire.ListInvitationsRequest{}, time.Now()
	for hasMore := true; hasMore; {
		page, err := wire.ListInvitations.Call(ctx, root, request)
		if err != nil {
			return nil, err
		}
		for _, record := range page.Invitations {
			_, isRevoked := slices.BinarySearch(revokedIDs, record.Id)
			summaries, request.AfterId = append(summaries, summarizeRecord(record, isRevoked, now)), record.Id
		}
		hasMore = page.HasMore
	}
	slices.SortStableFunc(summaries, func(left, right Summary) int { return left.CreatedAt.Compare(right.CreatedAt) })
	return summaries, nil
}

func summarizeRecord(record *wire.InvitationRecord, isRevoked bool, now time.Time) Summary {
	summary := Summary{
		ID: fmt.Sprintf("%016x", record.Id), State: "open", UseCount: record.UseCount, MaxUses: record.MaxUses,
		CreatedAt: time.UnixMilli(record.CreatedMs).UTC(), PeerName: record.PeerName, Label: record.Label, CreatedBy: record.CreatedBy,
	}
	if record.ExpiresMs != 0 {
		summary.ExpiresAt = time.UnixMilli(record.ExpiresMs).UTC()
	}
	switch {
	case isRevoked:
		summary.State = "revoked"
	case record.MaxUses > 0 && record.UseCount >= record.MaxUses:
		summary.State = "used_up"
	case record.ExpiresMs != 0 && now.After(summary.ExpiresAt):
		summary.State = "expired"
	}
	return summary
}
