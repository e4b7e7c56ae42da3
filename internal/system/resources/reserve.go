// Package resources reads and prepares the limits that the system sets for a process.
package resources

// Reserve starts to grow the descriptor table, so that a burst of connections
// causes no pause. It affects the whole process, so only a command calls it.
func Reserve() { go growDescriptorTable() }
