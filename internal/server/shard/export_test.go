package shard

// FillWindow makes every admission wait until release is called.
func (s *Service) FillWindow() (release func()) {
	require(s.transfers.window.TryAcquire(windowSize), "the window is in use")
	return func() { s.transfers.window.Release(windowSize) }
}
