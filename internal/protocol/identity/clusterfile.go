package identity

import (
	"encoding/json"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// ClusterFileVersion is the version of the cluster file format.
const ClusterFileVersion = 1

// ClusterFile is the secret that every server and operator of a cluster holds.
type ClusterFile struct {
	Version              int       `json:"version"`
	Key                  crypt.Key `json:"key"`
	CoordinatorAddresses []string  `json:"coordinator_addresses"`
	// LogStoreAddresses are gateways or log stores at which holdfast restore starts its search. They may be out of date.
	LogStoreAddresses []string `json:"log_store_addresses,omitempty"`
	// Initialized is true once the coordinators have been bootstrapped.
	Initialized bool `json:"initialized"`
}

// LoadClusterFile reads and validates a cluster file. The error of a missing file matches fs.ErrNotExist.
func LoadClusterFile(path string) (*ClusterFile, error) {
	data, err := fsutil.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	var file ClusterFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if err := file.validate(path); err != nil {
		return nil, err
	}
	return &file, nil
}

// Save writes the file atomically with mode 0600. A Version of 0 is written as ClusterFileVersion.
func (f *ClusterFile) Save(path string) error {
	file := *f
	if file.Version == 0 {
		file.Version = ClusterFileVersion
	}
	if err := file.validate(path); err != nil {
		return err
	}
	return fsutil.WriteJSONAtomic(path, file)
}

func (f *ClusterFile) validate(path string) error {
	if f.Version == 0 {
		return fmt.Errorf("cluster file %s has no version; expected the cluster-file.json that 'holdfast init' or 'holdfast cluster up' writes", path)
	}
	if f.Version != ClusterFileVersion {
		return fmt.Errorf("cluster file %s has version %d; expected %d", path, f.Version, ClusterFileVersion)
	}
	if f.Key == (crypt.Key{}) {
		return fmt.Errorf("cluster file %s has no key", path)
	}
	return nil
}
