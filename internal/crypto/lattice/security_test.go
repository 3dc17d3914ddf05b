package lattice_test

import (
	"fmt"
	"math"
	"testing"

	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/crypto/lattice/internal/header"
)

type lweInstance struct{ dimension, modulusBits, secretSigma, errorSigma float64 }

// estimatePrimalAttack returns the smallest BKZ block size that solves the instance as a unique
// shortest vector problem, and the dimension of that lattice. It assumes the geometric series
// model, unlimited samples, and a secret that is rescaled to the size of the error.
func estimatePrimalAttack(instance lweInstance) (blockSize, latticeDimension float64) {
	for blockSize = 50; ; blockSize++ {
		logHermiteFactor := math.Log2(math.Pow(math.Pi*blockSize, 1/blockSize)*blockSize/(2*math.Pi*math.E)) / (2 * (blockSize - 1))
		for sampleCount := instance.dimension / 2; sampleCount <= max(2*instance.dimension, 1536); sampleCount += 4 {
			latticeDimension = instance.dimension + sampleCount + 1
			logVolume := sampleCount*instance.modulusBits + instance.dimension*math.Log2(instance.errorSigma/instance.secretSigma)
			if math.Log2(instance.errorSigma*math.Sqrt(blockSize)) <= (2*blockSize-latticeDimension)*logHermiteFactor+logVolume/latticeDimension {
				return blockSize, latticeDimension
			}
		}
	}
}

// computeAttackBits uses the classical sieving cost of the Homomorphic Encryption Standard.
func computeAttackBits(blockSize, latticeDimension float64) float64 {
	return 0.292*blockSize + 16.4 + math.Log2(8*latticeDimension)
}

func estimateSecurityBits(t *testing.T, name string, instance lweInstance) float64 {
	t.Helper()
	blockSize, latticeDimension := estimatePrimalAttack(instance)
	securityBits := computeAttackBits(blockSize, latticeDimension)
	t.Logf("%-28s block size %4.0f, core-SVP %3.0f bits, with overheads %3.0f bits", name, blockSize, 0.292*blockSize, securityBits)
	return securityBits
}

var ternarySigma = math.Sqrt(2.0 / 3)

func TestEstimatorReproducesHomomorphicEncryptionStandard(t *testing.T) {
	for name, instance := range map[string]lweInstance{
		"128-bit row, degree 1024": {1024, 27, ternarySigma, 3.2},
		"128-bit row, degree 4096": {4096, 109, ternarySigma, 3.2},
	} {
		if securityBits := estimateSecurityBits(t, name, instance); math.Abs(securityBits-130) > 5 {
			t.Errorf("%s: the estimate is %.0f bits, expected 125 to 135", name, securityBits)
		}
	}
}

func TestLargestModuliHave128BitSecurity(t *testing.T) {
	// The body's sigmas are discounted for the disclosure of the summed key and the summed noise.
	const keySigma, noiseSigma = body.KeySigma / math.Sqrt2, body.MinNoiseSigma / 2
	for name, instance := range map[string]lweInstance{
		"body, 21 bits":              {body.KeyLength, 21, keySigma, noiseSigma},
		"body, largest modulus":      {body.KeyLength, body.MaxModulusBits, keySigma, noiseSigma},
		"header, 80 bits":            {header.Degree, 80, ternarySigma, header.ErrorSigma},
		"header, 93 bits":            {header.Degree, 93, ternarySigma, header.ErrorSigma},
		"header, largest modulus":    {header.Degree, header.MaxProvedModulusBits, ternarySigma, header.ErrorSigma},
		"one piece, largest modulus": {header.Degree, header.MaxProvedModulusBits, header.SecretSigma, header.ErrorSigma},
	} {
		if securityBits := estimateSecurityBits(t, name, instance); securityBits < 128 {
			t.Errorf("%s: the estimate is %.0f bits, expected at least 128", name, securityBits)
		}
	}
}

func TestKeyHas128BitSecurityAtTheExposureLimit(t *testing.T) {
	for modulusBits := header.MinProvedModulusBits; modulusBits <= header.MaxProvedModulusBits; modulusBits += 5 {
		sizing := header.Sizing{ModulusBits: modulusBits}
		remainingSigma := header.SecretSigma / math.Hypot(1, header.ExposureGain)
		instance := lweInstance{float64(header.Degree - sizing.GetExposureLimit()), float64(modulusBits), remainingSigma, header.SecretSigma}
		name := fmt.Sprintf("%d bits, %d exposed", modulusBits, sizing.GetExposureLimit())
		if securityBits := estimateSecurityBits(t, name, instance); securityBits < 128 {
			t.Errorf("%s: the estimate is %.0f bits, expected at least 128", name, securityBits)
		}
	}
}

// The canaries are also hints on a meter's u and e1.
func TestHeaderHas128BitSecurityWithTheCanariesDisclosed(t *testing.T) {
	instance := lweInstance{header.Degree - header.CanaryCount, header.MaxProvedModulusBits, ternarySigma, header.ErrorSigma}
	if securityBits := estimateSecurityBits(t, "header without canaries", instance); securityBits < 128 {
		t.Errorf("the estimate is %.0f bits, expected at least 128", securityBits)
	}
}
