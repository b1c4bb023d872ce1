package client

// FaultTolerance says which further losses the cluster would survive now, with every shard and a gateway serving.
type FaultTolerance struct {
	// Each count is the number of ready servers of that role that may fail together, whichever they are.
	CoordinatorCount int `json:"coordinator_count"`
	LogStoreCount    int `json:"log_store_count"`
	GatewayCount     int `json:"gateway_count"`
	// Sites is sorted by name, and is empty if no server has a site.
	Sites []Site `json:"sites"`
	// ServersWithoutSite is empty if Sites is. Each is assumed to fail with no site.
	ServersWithoutSite []string `json:"servers_without_site"`
	// UnreadyServers are down, starting or catching up.
	UnreadyServers []string `json:"unready_servers"`
	// MovingGroupCount counts the groups whose voters or log stores are being changed.
	MovingGroupCount int `json:"moving_group_count"`
}

// Site is a set of servers that can fail together.
type Site struct {
	Name             string `json:"name"`
	ServerCount      int    `json:"server_count"`
	ReadyServerCount int    `json:"ready_server_count"`
	// MayFail is true if the cluster would serve without this site. Otherwise Reason says why not, for people to read.
	MayFail bool   `json:"may_fail"`
	Reason  string `json:"reason,omitempty"`
}
