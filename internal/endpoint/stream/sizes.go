package stream

// GetUnreadSize returns the number of bytes that have arrived and await Read.
func (m *Machine) GetUnreadSize() int { return m.receiver.buffer.size() }

// GetDeliveredSize returns the number of bytes that the peer has acknowledged, early data included.
func (m *Machine) GetDeliveredSize() uint64 {
	if m.IsDelivered() {
		return m.GetWrittenSize()
	}
	return m.sender.acked
}
