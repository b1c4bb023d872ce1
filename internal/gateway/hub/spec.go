package hub

import (
	"net"
	"net/netip"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	ipv4PrefixBits = 24
	ipv6PrefixBits = 48
)

// normalizeSpec validates spec and returns a copy that has a network and no unknown fields.
func normalizeSpec(spec *wire.PeerSpec, remoteAddress net.Addr) (*wire.PeerSpec, error) {
	if spec == nil {
		return nil, link.Errorf(link.CodeInvalid, "spec is missing")
	}
	if err := spec.ValidateLabels(); err != nil {
		return nil, err
	}
	switch minutes := spec.GetTimeZoneMinutes(); {
	case minutes < wire.MinTimeZoneMinutes || minutes > wire.MaxTimeZoneMinutes:
		return nil, link.Errorf(link.CodeInvalid,
			"time_zone_minutes is %d; expected %d to %d", minutes, wire.MinTimeZoneMinutes, wire.MaxTimeZoneMinutes)
	case spec.QuotaBytes < 0 || spec.QuotaBytes > wire.MaxDeclaredBytes:
		return nil, link.Errorf(link.CodeInvalid, "quota_bytes is %d; expected 0 to %d", spec.QuotaBytes, int64(wire.MaxDeclaredBytes))
	case spec.UplinkBytesPerSecond < 0 || spec.UplinkBytesPerSecond > wire.MaxDeclaredBytes:
		return nil, link.Errorf(link.CodeInvalid,
			"uplink_bytes_per_second is %d; expected 0 to %d", spec.UplinkBytesPerSecond, int64(wire.MaxDeclaredBytes))
	}
	normalized := &wire.PeerSpec{
		Name:                 spec.Name,
		TimeZoneMinutes:      spec.TimeZoneMinutes,
		Network:              strings.TrimSpace(spec.Network),
		QuotaBytes:           spec.QuotaBytes,
		UplinkBytesPerSecond: spec.UplinkBytesPerSecond,
		IsLeaving:            spec.IsLeaving,
	}
	// A program that cannot describe itself still serves its copies.
	if len(spec.ProgramVersion) <= wire.MaxVersionBytes && len(spec.Platform) <= wire.MaxPlatformBytes &&
		wire.ValidateLabel("program_version", spec.ProgramVersion) == nil && wire.ValidateLabel("platform", spec.Platform) == nil {
		normalized.ProgramVersion, normalized.Platform, normalized.AcceptsUpdates = spec.ProgramVersion, spec.Platform, spec.AcceptsUpdates
		normalized.IsOnTrial = spec.IsOnTrial
	}
	if normalized.Network == "" {
		normalized.Network = formatPrefix(remoteAddress)
	}
	return normalized, nil
}

// formatPrefix returns the /24 or /48 prefix of address, or "" when it is not an IP address.
func formatPrefix(address net.Addr) string {
	addressAndPort, err := netip.ParseAddrPort(address.String())
	if err != nil {
		return ""
	}
	ip, bits := addressAndPort.Addr().Unmap(), ipv6PrefixBits
	if ip.Is4() {
		bits = ipv4PrefixBits
	}
	return netip.PrefixFrom(ip, bits).Masked().String()
}

// normalizeHealth returns a copy of health that has bounded byte counts and no unknown fields.
func normalizeHealth(health *wire.PeerHealth) *wire.PeerHealth {
	normalized := &wire.PeerHealth{
		Serving:          health.GetServing(),
		Accepting:        health.GetAccepting() && !health.GetReleasing(),
		Releasing:        health.GetReleasing(),
		UsedBytes:        min(max(health.GetUsedBytes(), 0), wire.MaxDeclaredBytes),
		InventoryVersion: health.GetInventoryVersion(),

		MeasuredUplinkBytesPerSecond: min(max(health.GetMeasuredUplinkBytesPerSecond(), 0), wire.MaxDeclaredBytes),
	}
	if health != nil && health.FreeBytes != nil {
		normalized.FreeBytes = new(min(max(*health.FreeBytes, 0), wire.MaxDeclaredBytes))
	}
	return normalized
}
