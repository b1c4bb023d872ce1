package localcluster

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

// ManifestFileName is the name of the manifest in a cluster's directory.
const ManifestFileName = "cluster.json"

// The roles of nodes, which are also holdfast's subcommands.
const (
	RoleCoordinator = "coordinator"
	RoleGateway     = "gateway"
	RolePeer        = "peer"
)

// Manifest is the content of cluster.json: how to reach the cluster and how to restart its nodes.
type Manifest struct {
	// Gateways are the base URLs of the HTTP API.
	Gateways []string `json:"gateways"`
	Token    string   `json:"token"`
	S3       S3Access `json:"s3"`
	// ClusterFile is the path that operator commands take as --cluster-file.
	ClusterFile string `json:"cluster_file"`
	Nodes       []Node `json:"nodes"`
}

// S3Access holds the S3 endpoints and keys.
type S3Access struct {
	Endpoints []string `json:"endpoints"`
	AccessKey string   `json:"access_key"`
	SecretKey string   `json:"secret_key"`
}

// Node describes one process.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Site is empty for a peer, and in a cluster without sites.
	Site string `json:"site,omitempty"`
	// PID is zero when the node is not running.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
	// Command restarts the node from any working directory, also after its data directory was wiped.
	Command []string `json:"command"`
}

// LoadManifest reads a cluster.json.
func LoadManifest(path string) (Manifest, error) {
	const maxManifestBytes = 256 << 20
	data, err := fsutil.ReadLimitedTextFile(path, maxManifestBytes)
	if err != nil {
		return Manifest{}, fmt.Errorf("read cluster manifest: %w", err)
	}
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("parse cluster manifest %s: %w", path, err)
	}
	if len(manifest.Gateways) == 0 {
		return Manifest{}, fmt.Errorf("%s lists no gateways; expected the %s that 'holdfast cluster up' writes", path, ManifestFileName)
	}
	return manifest, nil
}

// Manifest returns the cluster's description with the current process IDs.
func (c *Cluster) Manifest() Manifest {
	accessKey := c.layout.AccessKey
	manifest := Manifest{
		Gateways:    c.listGatewayURLs(),
		Token:       c.authority.DeriveToken(accessKey),
		S3:          S3Access{Endpoints: convertToURLs(c.layout.listS3Addresses()), AccessKey: accessKey, SecretKey: c.authority.DeriveSecretKey(accessKey)},
		ClusterFile: c.getClusterFilePath(),
	}
	for _, node := range c.nodes {
		description := node.Node
		description.Command = slices.Clone(description.Command)
		if process := node.getRunningProcess(); process != nil {
			description.PID = process.GetPID()
		}
		manifest.Nodes = append(manifest.Nodes, description)
	}
	return manifest
}

// GetManifestPath returns the absolute path of the cluster's cluster.json.
func (c *Cluster) GetManifestPath() string {
	return filepath.Join(c.options.Directory, ManifestFileName)
}

// WriteManifest atomically replaces cluster.json with the current manifest.
func (c *Cluster) WriteManifest() error {
	c.manifestMutex.Lock()
	defer c.manifestMutex.Unlock()
	return fsutil.WriteJSONAtomic(c.GetManifestPath(), c.Manifest())
}

func (c *Cluster) listGatewayURLs() []string { return convertToURLs(c.layout.listHTTPAddresses()) }

func convertToURLs(urls []string) []string {
	for index := range urls {
		urls[index] = "http://" + urls[index]
	}
	return urls
}
