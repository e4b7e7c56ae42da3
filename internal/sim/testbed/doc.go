// Package testbed runs real programs in anonymous network namespaces that have
// no route out, joins them with shaped or plain links, and measures TCP
// through them. It needs Linux and root.
package testbed
