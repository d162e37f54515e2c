import type { StoredItem } from "./stage-items.js";

/**
 * @internal How far a key's workflow has come, whatever stages the present code declares. The package of feature level
 * 12 neither reads nor writes this record, and may have moved the key on since.
 */
export interface Progress {
  /** The digest of the input, which tells this run of the workflow from a later one. */
  input: string;
  /** The one that began last. */
  stage: string;
  /** Those of that stage, which a `step` has none of; or undefined if the package of level 12 began it. */
  items?: StoredItem[] | undefined;
  /** The state to which that stage's refusal has led. */
  failedIn?: string | undefined;
  /** Whether something has happened that cannot be undone. */
  isFinal: boolean;
  /** The stages that were declared when that one began. */
  planned: string[];
  /** Those that have ended, or that were added behind the key. None begins again. */
  passed: string[];
}

/** @internal That of a key which is about to begin its first stage. */
export function before(input: string, declared: string[]): Progress {
  return { input, stage: "", isFinal: false, planned: declared, passed: [] };
}

/** @internal The stages that it has yet to pass, and that the code lacks. */
export function missingAhead(it: Progress, declared: string[]): string[] {
  return it.planned.filter((stage) => !it.passed.includes(stage) && !declared.includes(stage));
}

/** @internal Follows the package of level 12, which goes through the stages as they are declared. */
export function caughtUp(last: Progress, stage: string, isFinalStage: boolean, declared: string[]): Progress {
  const isOfEarlierRun = last.passed.includes(stage);
  const it = isOfEarlierRun ? before(last.input, declared) : last;
  const between = declared.slice(declared.indexOf(it.stage) + 1, declared.indexOf(stage));
  const passed = [...new Set([...it.passed, ...(it.stage === "" ? [] : [it.stage]), ...between])];
  return { input: it.input, stage, isFinal: it.isFinal || isFinalStage, planned: it.planned, passed };
}

/**
 * @internal Ends its stage. A stage that was not planned is passed over if a passed one follows it. It throws if a new
 * stage may be a missing one under another name, and would then run twice or never.
 */
export function pass(it: Progress, declared: string[], hasEarlyValue: (wait: string) => boolean): Progress {
  const passed = [...it.passed, it.stage];
  const last = Math.max(...passed.map((stage) => declared.indexOf(stage)));
  const missing = it.planned.filter((stage) => !declared.includes(stage));
  for (const added of declared.filter((stage) => !it.planned.includes(stage) && !passed.includes(stage))) {
    const isBehind = declared.indexOf(added) < last;
    const old = missing.find((stage) => (passed.includes(stage) ? !isBehind : isBehind || hasEarlyValue(stage)));
    if (old !== undefined) {
      throw new Error(`the new stage ${added} may be this key's stage ${old} under another name; declare ${old} again`);
    }
    if (isBehind) passed.push(added);
  }
  return { input: it.input, stage: it.stage, isFinal: it.isFinal, planned: declared, passed };
}
