package repairrate

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

// PeerCommandName is the subcommand of this program that must call ServePeer with its argument.
const PeerCommandName = "repair-rate-peer"

const peerQuotaBytes = 275e9

// peerConfig is the content of a peer's configuration file.
type peerConfig struct {
	Name, Network                 string
	TimeZoneMinutes               *int32
	DataDirectory, InvitationFile string
	Index                         computed.IndexConfig
	Placements                    []computed.Placement
}

// ServePeer runs the peer that the file at configPath describes, with default settings, until ctx ends.
func ServePeer(ctx context.Context, configPath string) error {
	var config peerConfig
	encoded, err := os.ReadFile(configPath)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, &config); err != nil {
		return err
	}
	invitation, err := os.ReadFile(config.InvitationFile)
	if err != nil {
		return err
	}
	index, err := computed.OpenIndex(config.Index)
	if err != nil {
		return err
	}
	defer index.Close()
	disk, err := computed.NewDisk(index, config.Placements)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	return peer.Run(ctx, peer.Config{
		DataDirectory: config.DataDirectory, Invitation: strings.TrimSpace(string(invitation)), Logger: logger,
		ComputerName: config.Name, IgnoresDiskSize: true,
		WrapStore: func(packs *pack.Store) peer.Store { return computed.NewStore(packs, disk, logger) },
		UpdateSettings: func(settings *peer.Settings) {
			settings.Name, settings.Network, settings.QuotaBytes = config.Name, config.Network, peerQuotaBytes
			settings.TimeZoneMinutes, settings.FollowsLocalTimeZone = config.TimeZoneMinutes, false
		},
	})
}
