package httpheader

import (
	"net/url"
	"slices"
	"strings"
)

var (
	trackingPrefixes   = []string{"utm_", "mtm_", "pk_", "mc_", "gad_", "hsa_", "_hs", "__hs"}
	trackingParameters = []string{
		"fbclid", "gclid", "gclsrc", "dclid", "gbraid", "wbraid", "srsltid", "msclkid", "twclid", "ttclid", "yclid",
		"igshid", "igsh", "li_fat_id", "mkt_tok", "_ga", "_gl", "_kx", "ref", "ref_src", "v",
		DownloadPageParameter, DownloadFromParameter,
	}
)

// DeleteTrackingParameters removes the parameters that newsletters and social networks append to a link, "v",
// with which a site bypasses caches, and those of the download page.
func DeleteTrackingParameters(query url.Values) {
	for parameter := range query {
		if slices.Contains(trackingParameters, parameter) ||
			slices.ContainsFunc(trackingPrefixes, func(prefix string) bool { return strings.HasPrefix(parameter, prefix) }) {
			delete(query, parameter)
		}
	}
}
