//go:build !amd64 || purego

package constraint

func (s *weightSource) sumWeightsPrefix(_ []uint64, _ []byte) int { return 0 }

func (p *projector) addSmallPrefix(_ []uint64, _ []byte) int { return 0 }
