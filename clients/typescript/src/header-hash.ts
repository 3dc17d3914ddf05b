// The Pedersen hash of c1 in ristretto255 (docs/spec/wire/encryption.md).
import { pippenger } from "@noble/curves/abstract/curve.js";
import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { computeSha512, encodeLabel } from "./digests.js";
import { u32 } from "./encoding.js";
import { HEADER_DEGREE } from "./parameters.js";

export type Generators = (typeof ristretto255.Point.BASE)[];

/** Derives every `G[i]`. This takes seconds, so do it once, before waiting for a round. */
export function deriveGenerators(): Generators {
  return Array.from({ length: HEADER_DEGREE }, (_, index) => {
    const generator = ristretto255_hasher.deriveToCurve?.(
      computeSha512(encodeLabel("pedersen"), u32.encode(index)),
    );
    if (generator === undefined) throw new Error("@noble/curves lacks ristretto255_hasher.deriveToCurve");
    return generator;
  });
}

export function hashHeader(generators: Generators, c1: bigint[]): Buffer {
  return Buffer.from(pippenger(ristretto255.Point, generators, c1).toBytes());
}
