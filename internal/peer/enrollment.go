package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// IdentityFileName is the file that a data directory has from enrolment until the peer has left.
	IdentityFileName    = "identity.json"
	identityFileVersion = 1
)

// enrollment is the content of the identity file.
type enrollment struct {
	Version     int               `json:"version"`
	CAPublicKey ed25519.PublicKey `json:"ca_public_key"`
	KeySeed     []byte            `json:"key_seed"`
	Certificate []byte            `json:"certificate"`
	// FormerCertificate is the previous one of this key, if the directory had copies when its peer ID changed.
	FormerCertificate []byte `json:"former_certificate,omitempty"`
	// PeerName is that of a personal invitation.
	PeerName string `json:"peer_name,omitempty"`
	// GatewayAddresses is the cluster's list. InvitationAddresses are dialed when none of those answers.
	GatewayAddresses    []string `json:"gateway_addresses"`
	InvitationAddresses []string `json:"invitation_addresses"`
	// OrderedGatewayAddresses is the order of preference in a cluster with sites. It can have further gateways.
	OrderedGatewayAddresses []string `json:"ordered_gateway_addresses,omitempty"`

	principal identity.Principal
	// privateKey is that of KeySeed. Deriving it for each dial would take a tenth of the dial's CPU time.
	privateKey ed25519.PrivateKey
	// acceptsFormerCertificate is what the gateway that issued Certificate to this process reported.
	acceptsFormerCertificate bool
}

func parseEnrollment(data []byte) (*enrollment, error) {
	e := &enrollment{}
	err := json.Unmarshal(data, e)
	switch {
	case err != nil:
		return nil, err
	case e.Version != identityFileVersion:
		return nil, fmt.Errorf("version is %d; this release reads version %d", e.Version, identityFileVersion)
	case len(e.KeySeed) != ed25519.SeedSize || len(e.CAPublicKey) != ed25519.PublicKeySize:
		return nil, fmt.Errorf("key_seed has %d bytes and ca_public_key has %d; expected 32 each", len(e.KeySeed), len(e.CAPublicKey))
	case len(e.GatewayAddresses) == 0:
		return nil, errors.New("gateway_addresses is empty")
	}
	e.privateKey = ed25519.NewKeyFromSeed(e.KeySeed)
	e.principal, err = identity.ParsePeerCertificate(e.Certificate)
	return e, err
}

func readEnrollment(directory string) (*enrollment, error) {
	path := filepath.Join(directory, IdentityFileName)
	data, err := fsutil.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newNotEnrolledError(directory)
	} else if err != nil {
		return nil, err
	}
	stored, err := parseEnrollment(data)
	if err != nil {
		return nil, fmt.Errorf("identity file %s is damaged or not a peer's (restore it, or remove it so that the peer uses its copy in packs/): %w", path, err)
	}
	return stored, nil
}

func (e *enrollment) isRegisteredGateway(address string) bool {
	return slices.Contains(e.GatewayAddresses, address) || slices.Contains(e.OrderedGatewayAddresses, address)
}

// rankGateways returns the registered gateways in order of preference.
func (e *enrollment) rankGateways() []string {
	isOrdered := func(address string) bool { return slices.Contains(e.OrderedGatewayAddresses, address) }
	return slices.Concat(e.OrderedGatewayAddresses, slices.DeleteFunc(wire.RankGateways(e.principal.PeerID, e.GatewayAddresses), isOrdered))
}

func (e *enrollment) newTLSConfig() *tls.Config {
	return identity.NewPeerTLS(e.CAPublicKey, e.privateKey, e.Certificate)
}

func (e *enrollment) save(directory string) error {
	if err := fsutil.WriteJSONAtomic(filepath.Join(directory, IdentityFileName), e); err != nil {
		return err
	}
	return saveIdentityCopy(directory)
}

// requestCertificate obtains a certificate for e's key. A renewal has no invitation.
func (e *enrollment) requestCertificate(ctx context.Context, gateway link.Caller, invitationText string) error {
	publicKey := e.privateKey.Public().(ed25519.PublicKey)
	response, err := wire.Enroll.Call(ctx, gateway, &wire.EnrollRequest{Invitation: invitationText, PublicKey: publicKey})
	if err != nil {
		return err
	}
	principal, err := identity.ParsePeerCertificate(response.Certificate)
	if err == nil {
		e.Certificate, e.principal, e.acceptsFormerCertificate = response.Certificate, principal, response.AcceptsFormerCertificate
	}
	return err
}

// loadEnrollment reads the identity file, if there is one, and returns the parsed invitation, if there is one.
func (d *daemon) loadEnrollment(invitationText string) (*identity.Invitation, error) {
	var invitation *identity.Invitation
	if invitationText != "" {
		parsed, err := identity.ParseInvitation(invitationText)
		if err != nil {
			return nil, err
		}
		invitation = &parsed
	}
	stored, err := readPackOwner(d.directory)
	if errors.Is(err, ErrNotEnrolled) && invitation != nil {
		return invitation, nil
	} else if err != nil {
		return nil, err
	}
	if invitation != nil && !stored.CAPublicKey.Equal(invitation.CAPublicKey) {
		return nil, fmt.Errorf("data directory %s belongs to another cluster than the invitation; use an empty directory", d.directory)
	}
	d.enrollment.Store(stored)
	return invitation, nil
}

// enroll tries the invitation's gateways until one issues a certificate or refuses. It keeps an existing key.
func (d *daemon) enroll(ctx context.Context, invitationText string, invitation *identity.Invitation) error {
	e := &enrollment{
		Version:             identityFileVersion,
		CAPublicKey:         invitation.CAPublicKey,
		PeerName:            invitation.PeerName,
		GatewayAddresses:    invitation.GatewayAddresses,
		InvitationAddresses: invitation.GatewayAddresses,
	}
	if stored := d.enrollment.Load(); stored != nil {
		e.KeySeed = stored.KeySeed
	} else if seed, err := loadOrCreateEnrollmentKey(d.directory); err == nil {
		e.KeySeed = seed
	} else {
		return err
	}
	e.privateKey = ed25519.NewKeyFromSeed(e.KeySeed)
	addresses := slices.Clone(invitation.GatewayAddresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	for failureCount := 1; ; failureCount++ {
		foreignCount := 0
		for _, address := range addresses {
			err := e.enrollAt(ctx, address, invitationText)
			switch {
			case err == nil:
				if err := d.transferIdentity(e); err != nil {
					return err
				}
				d.enrollment.Store(e)
				d.logger.Info("enrolled", "peer_id", fmt.Sprintf("%016x", e.principal.PeerID))
				if err := e.save(d.directory); err != nil {
					return err
				}
				removeEnrollmentKey(d.directory)
				return nil
			case isPermanentRefusal(err):
				return fmt.Errorf("gateway %s rejected the invitation; ask the archive for a new one: %w", address, err)
			case errors.Is(err, identity.ErrForeignCertificate):
				foreignCount++
			case failureCount == 1 && ctx.Err() == nil:
				d.logger.Warn("cannot enrol; retrying", "gateway", address, "error", err)
			}
		}
		if foreignCount == len(addresses) {
			return fmt.Errorf("gateways %v belong to another cluster than the invitation; ask the archive for a new one", addresses)
		}
		if !syncutil.Sleep(ctx, computeBackoff(failureCount, defaultHeartbeatInterval)) {
			return ctx.Err()
		}
	}
}

// transferIdentity gives next the certificate under whose peer ID the directory's copies are on record. It refuses another
// ID where the catalog would count each copy under both.
func (d *daemon) transferIdentity(next *enrollment) error {
	if !d.isOwnDirectory(d.directory) { // A drive with an identity of its own may have been mounted.
		return errDirectoryReturned
	}
	stored := d.enrollment.Load()
	if stored != nil && stored.principal.PeerID == next.principal.PeerID {
		next.FormerCertificate = stored.FormerCertificate
		return nil
	}
	if d.store.ListVolumeIDs(); isEmpty(d.store.ListUsage()) { // The first call loads every index.
		return nil
	}
	if stored == nil {
		return fmt.Errorf("data directory %s has copies but no %s, so their peer is unknown; restore that file or use an empty directory",
			d.directory, IdentityFileName)
	}
	// A peer names one former ID, and the copies may still be on record under the first.
	former, _ := identity.ParsePeerCertificate(stored.FormerCertificate) // Without a certificate, its PeerID is 0.
	if next.acceptsFormerCertificate && (former.PeerID == 0 || former.PeerID == next.principal.PeerID) {
		next.FormerCertificate = stored.Certificate
		return nil
	}
	expected := "without a name"
	if stored.PeerName != "" {
		expected = fmt.Sprintf("with the name %q", stored.PeerName)
	}
	return fmt.Errorf("data directory %s has the copies of peer %016x, but the invitation is for peer %016x; ask the archive for an invitation %s, or use an empty directory",
		d.directory, stored.principal.PeerID, next.principal.PeerID, expected)
}

func (e *enrollment) enrollAt(ctx context.Context, address, invitationText string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := link.Dial(ctx, address, e.newTLSConfig(), link.Options{DialSocket: dialGateway})
	if err != nil {
		return err
	}
	defer conn.Close()
	return e.requestCertificate(ctx, conn, invitationText)
}

// isPermanentRefusal reports whether an authenticated gateway refused the peer's credentials or spec.
func isPermanentRefusal(err error) bool {
	code := link.GetCode(err)
	return code == link.CodeDenied || code == link.CodeInvalid
}

func (d *daemon) renewCertificate(ctx context.Context, gateway link.Caller) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	renewed := *d.enrollment.Load()
	if err := renewed.requestCertificate(ctx, gateway, ""); err != nil {
		d.logger.Warn("cannot renew the certificate; retrying on the next connection", "error", err)
		return
	}
	d.updateEnrollment(func(e *enrollment) { e.Certificate = renewed.Certificate })
}

func (d *daemon) updateEnrollment(update func(*enrollment)) {
	d.enrollmentMutex.Lock()
	defer d.enrollmentMutex.Unlock()
	updated := *d.enrollment.Load()
	update(&updated)
	d.enrollment.Store(&updated)
	syncutil.Notify(d.saveWakeup)
}

// saveEnrollmentChanges runs apart from the links, so that a stalled disk does not delay them.
func (d *daemon) saveEnrollmentChanges(ctx context.Context) {
	for ctx.Err() == nil || len(d.saveWakeup) > 0 {
		select {
		case <-ctx.Done():
		case <-d.saveWakeup:
			if !d.store.GetHealth().Serving {
				continue // The path may now lead to another peer's directory.
			}
			if err := d.enrollment.Load().save(d.directory); err != nil {
				d.logger.Warn("cannot update the identity file; the previous one stays valid", "error", err)
			}
		}
	}
}
