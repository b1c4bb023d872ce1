package client

import "strings"

// GetAccessKey returns the part of the token that is no secret. It identifies one credential of one archive.
func (c *Client) GetAccessKey() string {
	accessKey, _, _ := strings.Cut(c.options.Token, ".")
	return accessKey
}
