package catalog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// updateDirectory applies each operation once, so CodeAborted means that none of its attempts changed the directory.
func (t *rootTransaction) updateDirectory(request *wire.UpdateDirectoryRequest) Result {
	if request.OperationId == 0 || !t.directory.HasCatalogVersion(wire.CatalogVersion3) {
		return t.applyUpdate(request)
	}
	key := makeKey(prefixOperation, request.OperationId)
	if t.read(key, &wire.Empty{}) {
		return Result{}
	}
	result := t.applyUpdate(request)
	if result.Changed {
		t.write(key, &wire.Empty{})
	}
	return result
}

func (t *rootTransaction) applyUpdate(request *wire.UpdateDirectoryRequest) Result {
	if expected := request.ExpectedVersion; expected != 0 && expected != t.directory.Version {
		return reject(link.CodeAborted, "the directory has version %d; expected %d", t.directory.Version, expected)
	}
	next := proto.CloneOf(t.directory)
	if next.HasCatalogVersion(wire.CatalogVersion3) {
		recordRevocations(next, request)
		next.EpochTimeMs = max(next.EpochTimeMs, request.RaiseEpochTimeMs)
	}
	next.GatewayAddresses = editList(next.GatewayAddresses, request.AddGateway, request.RemoveGateway)
	if err := next.ApplyIncarnationChanges(request); err != nil {
		return Result{Err: err}
	}
	next.RevokedPeerIds = editList(next.RevokedPeerIds, request.RevokePeerId, 0)
	next.RevokedInvitationIds = editList(next.RevokedInvitationIds, request.RevokeInvitationId, 0)
	// A leader of release 1 proposes these fields without knowing them, and its replicas ignore them.
	if next.HasCatalogVersion(wire.CatalogVersion2) {
		next.RevokedPeerIds = editList(next.RevokedPeerIds, 0, request.ReadmitPeerId)
		next.RevokedInvitationIds = editList(next.RevokedInvitationIds, 0, request.ReadmitInvitationId)
		next.ClosedInvitationIds = editList(next.ClosedInvitationIds, request.ReadmitInvitationId, 0)
		next.ClosedInvitationIds = editList(next.ClosedInvitationIds, request.CloseInvitationId, 0)
		if request.RaiseRedundancy != nil {
			if err := raiseRedundancy(next.Settings, request.RaiseRedundancy); err != nil {
				return reject(link.CodeInvalid, "%v", err)
			}
		}
	}
	if next.HasCatalogVersion(wire.CatalogVersion5) {
		next.LogStoreAddresses = editList(next.LogStoreAddresses, request.AddLogStore, request.RemoveLogStore)
	}
	if request.SetTrial != nil {
		next.Settings.IsTrial = request.SetTrial
	}
	if request.SetRetention != nil {
		if err := next.ApplyRetentionChange(request.SetRetention); err != nil {
			return reject(link.CodeInvalid, "%v", err)
		}
	}
	if request.SetQuota != nil {
		if err := next.ApplyQuotaChange(request.SetQuota); err != nil {
			return reject(link.CodeInvalid, "%v", err)
		}
	}
	if err := next.ApplyAssignmentChanges(request); err != nil {
		return reject(link.CodeInvalid, "%v", err)
	}
	if set := request.ReplaceCoordinators; set != nil {
		if next.HasCatalogVersion(wire.CatalogVersion5) {
			next.IntendedReplicaCount = set.IntendedReplicaCount
		}
		if next.HasCatalogVersion(wire.CatalogVersion6) {
			next.Settings.ReplicasFollowCoordinators = set.ReplicasFollowCoordinators
		}
		if err := next.ReplaceCoordinators(set.Addresses, set.ReplicaCount); err != nil {
			return reject(link.CodeInvalid, "%v", err)
		}
	}
	if address := request.ReleaseCoordinator; address != "" && !slices.Contains(next.CoordinatorAddresses, address) {
		root := next.Groups[wire.RootGroup]
		root.Learners = editList(root.Learners, "", address)
	}
	next.Credentials = slices.DeleteFunc(next.Credentials, func(credential *wire.Credential) bool {
		return credential.AccessKey == request.RemoveAccessKey || credential.AccessKey == request.AddCredential.GetAccessKey()
	})
	resumeCredentials(next, request)
	if request.AddCredential != nil {
		next.Credentials = append(next.Credentials, request.AddCredential)
	}
	if slices.ContainsFunc(t.directory.Credentials, isReadWrite) && !slices.ContainsFunc(next.Credentials, isReadWrite) {
		return reject(link.CodeConflict, "the change would remove the last read-write credential; create another one first")
	}
	if lost := request.MergeDirectory; lost != nil && next.HasCatalogVersion(wire.CatalogVersion3) {
		// Unlike a new revocation, one that had taken effect may remove the last read-write credential.
		if next = mergeRevocations(next, lost); lost.Epoch == next.Epoch {
			// A version that the root group has not exceeded is of a lost history. Deletes and revocations await only
			// registered gateways, and one that is down cannot register itself.
			if lost.Version >= next.Version {
				for _, address := range lost.GatewayAddresses {
					next.GatewayAddresses = editList(next.GatewayAddresses, address, "")
				}
			}
			next.Version = max(next.Version, lost.Version+1)
		}
	}
	if request.Clock != nil {
		if next.Clock == nil {
			t.clearHistory()
		}
		next.Clock = request.Clock
	}
	next.PruneSites()
	assignRegistrationIDs(next, t.directory, request.OperationId)
	return t.replaceDirectory(next)
}

// raiseRedundancy leaves settings partly changed if it fails.
func raiseRedundancy(settings *wire.Settings, request *wire.Redundancy) error {
	for _, field := range []struct {
		name          string
		current, next *uint32
	}{{"target", &settings.Target, request.Target}, {"spare", &settings.Spare, request.Spare}, {"floor", &settings.Floor, request.Floor}} {
		if field.next == nil {
			continue
		}
		if *field.next < *field.current {
			return fmt.Errorf("%s is %d; expected at least its current value %d", field.name, *field.next, *field.current)
		}
		*field.current = *field.next
	}
	return settings.Validate()
}

func (t *rootTransaction) raiseCatalogVersion(version uint32) Result {
	next := proto.CloneOf(t.directory)
	if version >= wire.CatalogVersion6 && !next.HasCatalogVersion(wire.CatalogVersion6) && next.Settings != nil {
		next.Settings.ReplicasFollowCoordinators = next.ShouldReplicasFollow()
		if next.Settings.ReplicasFollowCoordinators && next.Settings.ReplicaCount < wire.ChooseReplicaCount(len(next.CoordinatorAddresses)) {
			if err := next.AssignGroups(); err != nil {
				return reject(link.CodeInternal, "%v", err)
			}
		}
	}
	next.CatalogVersion, t.meta.FormatVersion = max(next.CatalogVersion, version), max(t.meta.FormatVersion, version)
	return t.replaceDirectory(next)
}

func newCatalogVersionError(version uint32) error {
	return fmt.Errorf("catalog format version is %d; this program reads versions 1 to %d", version, wire.CurrentCatalogVersion)
}

func (t *rootTransaction) replaceDirectory(next *wire.Directory) Result {
	if proto.Equal(next, t.directory) {
		return Result{}
	}
	next.Version++
	t.directory = next
	t.write(makeKey(prefixDirectory), next)
	return Result{Changed: true}
}

func isReadWrite(credential *wire.Credential) bool { return !credential.ReadOnly }

// editList adds one element, unless it is present, and removes another. A zero value stands for none.
func editList[Element comparable](list []Element, added, removed Element) []Element {
	var none Element
	if added != none && !slices.Contains(list, added) {
		list = append(list, added)
	}
	return slices.DeleteFunc(list, func(element Element) bool { return element == removed })
}

// recordRevocations keeps, for mergeRevocations, the evidence of what request revokes, readmits or removes. It precedes the change.
func recordRevocations(d *wire.Directory, request *wire.UpdateDirectoryRequest) {
	if slices.ContainsFunc(d.Credentials, func(credential *wire.Credential) bool { return credential.AccessKey == request.RemoveAccessKey }) {
		d.RevokedAccessKeys = appendMissing(d.RevokedAccessKeys, []string{request.RemoveAccessKey})
	}
	if source := d.RestoreSource; source != nil && request.RemoveGateway != "" {
		source.KnownGatewayAddresses = appendMissing(source.KnownGatewayAddresses, []string{request.RemoveGateway})
	}
	if id := request.ReadmitPeerId; slices.Contains(d.RevokedPeerIds, id) {
		setCount(&d.PeerReadmissionCounts, id, d.PeerReadmissionCounts[id]+1)
	}
	if id := request.ReadmitInvitationId; slices.Contains(d.RevokedInvitationIds, id) {
		setCount(&d.InvitationReadmissionCounts, id, d.InvitationReadmissionCounts[id]+1)
	}
}
