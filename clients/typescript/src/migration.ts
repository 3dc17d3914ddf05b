// Formats that only the state of an earlier release holds.
import { defineStruct, defineVersioned, f32, int, type Codec } from "./encoding.js";
import type { Recipe } from "./messages.js";

const Version1Fields = defineVersioned(
  defineStruct({
    slotCount: int,
    roundCount: int,
    sharedRoundCount: int,
    hiddenCount: int,
    contextCount: int,
    sharedRate: f32,
    groupRate: f32,
    localRate: f32,
  }),
);

interface Version1Parameters {
  hidden_count: number;
  context_count: number;
  local_rate: number;
}

/** Returns the number with the fewest digits that rounds to the 32-bit `value`. */
function findShortestDecimal(value: number): number {
  const candidates = Array.from({ length: 9 }, (_, index) => Number(value.toPrecision(index + 1)));
  return candidates.find((candidate) => Math.fround(candidate) === value) ?? value;
}

/** The recipe of a policy before version 5, which could describe only the built-in forecaster. */
export const Version1Recipe: Codec<Recipe> = {
  encode(recipe) {
    const parameters = JSON.parse(recipe.parameters) as Version1Parameters;
    return Version1Fields.encode({
      ...recipe,
      hiddenCount: parameters.hidden_count,
      contextCount: parameters.context_count,
      localRate: parameters.local_rate,
    });
  },
  read(reader) {
    const { hiddenCount, contextCount, localRate, ...schedule } = Version1Fields.read(reader);
    const parameters: Version1Parameters = {
      hidden_count: hiddenCount,
      context_count: contextCount,
      local_rate: findShortestDecimal(localRate),
    };
    return {
      ...schedule,
      kind: "training",
      name: `forecaster-${hiddenCount}x${contextCount}`,
      weightCount: hiddenCount * (contextCount + 52) + 96,
      parameters: JSON.stringify(parameters),
      signatureCount: 0,
      metricCount: 1,
      momentum: Math.fround(0.8),
      weightLimit: 64,
      weightDecay: Math.fround(0.1),
      halvesGradients: false,
    };
  },
};
