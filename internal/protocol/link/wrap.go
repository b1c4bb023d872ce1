package link

// WrapHandler replaces the registered handler of method with the result of wrap. An inline handler stays as it is.
func (m *Mux) WrapHandler(method uint16, wrap func(handler Caller) CallerFunc) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.handlers[method] = wrap(m.handlers[method])
}
