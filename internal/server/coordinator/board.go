package coordinator

import "blindcohort/internal/server/httpapi"

// GetBoard returns what the replica serves to meters.
func (s *Service) GetBoard() *httpapi.DirectivePublisher { return s.board }
