package sdk

// ReplaceRoots reports roots to the Client as a renewal does.
func (c *Client) ReplaceRoots(roots [][]byte) {
	updated := *c.machine.Credentials()
	updated.Roots = roots
	output{c}.SaveCredentials(&updated)
}
