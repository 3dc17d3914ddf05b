/** Input that is malformed or fails a mandatory check of the specification. */
export class ValidationError extends Error {}

/** Throws a ValidationError with `message` unless `condition` holds. */
export function checkCondition(condition: boolean, message: string): asserts condition {
  if (!condition) throw new ValidationError(message);
}

/** Throws a ValidationError unless `minimum <= value <= maximum`. NaN is in no range. */
export function checkRange(name: string, value: number, minimum: number, maximum: number): void {
  checkCondition(
    value >= minimum && value <= maximum,
    `${name} is ${value}, expected ${minimum} to ${maximum}`,
  );
}
